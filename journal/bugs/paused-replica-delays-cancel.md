# One paused replica restarted the timeout of cancel on disconnect

- **Found by:** an independent model tester of [the fix for a paused reporter](resumed-reporter-delays-cancel.md).
- **Symptom:** A client with a timeout of 4 s was killed while one replica was paused for 3.8 s. Its cancel came after 7.7 s.
- **Cause:** The replica relayed the reports that had waited in its socket, and the sequencer took each for a new poll, although four replicas had relayed them before.
- **Fix:** Reports are numbered, and a sequencer drops one that it has received. It keeps one gapless range for each reporter.
  Dropping every report older than the newest was rejected: an overtaken one can hold a firm's only poll, so the cancel could be early.
- **Cost:** 16 more bytes in each report. A late copy from before a gap in the numbers still counts as a poll.
- **Test:** `DisconnectScenarioTest.reportsThatAPausedReplicaRelaysLateDoNotRestartTheTimeout` failed before the fix. `PollReportFilterTest` covers the gaps.
