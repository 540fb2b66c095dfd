# A sequence reset discarded a fill that the firm had not received

- **Found by:** an independent model tester of the known issues.
- **Symptom:** A fill was written to a connection that broke with it unread. After a Logon with ResetSeqNumFlag, nothing showed that it was missing.
- **Cause:** `SessionStore.reset` dropped the sent messages, although nothing had confirmed them.
- **Fix:** Every report stays in the firm's queue until an answered TestRequest, NextExpectedMsgSeqNum or a close in reply to a Logout confirms it. A
  reset moves the queue's position back, so it takes constant time, and the reports follow with PossResend. A Logout alone is no proof, because
  reports can cross it. Status answers are not repeated: they share ExecID 0. Cost: one more write and deletion for each report, a TestRequest for
  each heartbeat interval, up to 0.5 s for the reply to a Logout, and flagged repeats after a reset. The store's version is 5.
- **Test:** `ReportDeliveryTest`. It fails without the move of the position. Two existing tests now expect the repeats and the TestRequest.
- **Reproduction:** It passes.
- **Later:** [A close confirms nothing](inferred-confirmation-loses-reports.md) any more.
