# Two inferred confirmations lost FIX reports

- **Symptom:** After a sequence reset, a firm never got reports that it had not read.
- **Cause:** A prompt close after a Logout counted as a confirmation, and so did a last session message in a store of 0.4.0 or earlier. Neither proves that the firm has read anything.
- **Failed attempts:** [Three refinements](tls-close-confirms-unread-fill.md) of the rule for a close each left a case.
- **Fix:** Only an answered TestRequest or NextExpectedMsgSeqNum confirms. `MonitoredSocket`, the delayed TLS alert and `LogoutCloseTest` are deleted.
- **Cost:** Such firms get repeats after a reset, with PossResend and the original ExecID.
- **Tests:** `ReportDeliveryTest.aCloseAfterALogoutConfirmsNothing` and `UpgradedReportsTest.aResetRepeatsTheReportsThatPrecedeAnUnreceivedHeartbeat`.
