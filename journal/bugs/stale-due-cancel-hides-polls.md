# A stale due cancel hid a later session's polls

- **Found by:** an independent model tester of the [fix that keeps due cancels](due-cancel-forgotten.md), which had caused it.
- **Symptom:** A host's sequencer was killed after it had decided a cancel. Another host logged it, and a later session registered there. When the program moved back and polled, its orders were canceled one timeout later.
- **Cause:** The host's guard left out each firm with a due cancel, and only a sequencer of that host removes the decision. The guard has no book, so it cannot tell that the registration is a later one.
- **Fix:** The report lists such firms apart, with the step of the decision. The receiver counts their polls if the firm has registered since. If a snapshot of protocol version 1 hides the registration's step, the polls count and the decision is dropped, as in 0.6.0.
- **Cost:** A report has 1 KiB more.
- **Test:** `PollReporterTest.reportsAFirmWhoseCancelIsDueApart`, `DisconnectMonitorTest.pollsBehindADueCancelCountOnlyForALaterRegistration`, and `MessageTest.aPollReportOfVersion8HasNoDueFirm`.
