# The audit accepted any repeated FIX report with PossResend

- **Finder:** a model that reviewed the audit.
- **Effect:** `bin/audit --fix` passed with either of two planted bugs. One gateway repeated its unconfirmed reports at every Logon, and the other ignored confirmations.
- **Cause:** The record did not show which Logon was a reset, so the checker skipped every known report with that flag.
- **Fix:** The record has each Logon's kind. A reset may repeat each report once, before any report without PossResend. It may repeat no status report, and none that a
  NextExpectedMsgSeqNum has confirmed. The planted bugs now give 38,004 and 24 violations.
- **Later:** A reply to a Logout within 0.45 s counts as a confirmation too, because the gateway would otherwise have waited 0.5 s for the Heartbeat. A planted gateway that does not wait gives 53,034 violations with `--fix --duration-s 16 --seed 1`, and the real one none.
- **Limits:** A Heartbeat in the middle of a session counts only on a connection without a resend, once the gateway has answered a TestRequest that followed it.
  The first reset after an upgrade may repeat what a firm confirmed to the earlier release. `record-fix` across an upgrade would report that, though two such runs did not.
- **Test:** `DoctoredFixRecordTest.rejectsAnyOtherRepeatWithPossResend` and `rejectsAStaleStatusReportThatAResetRepeats`.
