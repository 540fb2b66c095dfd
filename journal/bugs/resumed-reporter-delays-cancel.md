# A guard or standby that resumed reported a dead client as polling

- **Found by:** an independent model tester of the feeds and clients.
- **Symptom:** A client with a timeout of 4 s was killed while its host's guard was paused for 3.8 s. Its cancel on disconnect came after 7.7 s.
- **Cause:** A `PollReport` named each lane whose heartbeat differed from the last sample, however old that was, and the receiver dated the poll at the arrival.
- **Fix:** The report carries each lane's time since its heartbeat, rounded down, and the receiver only ever lowers its own count to that. The protocol allows any value as a heartbeat, so it
  counts as a time only if an earlier one matched the reporter's clock and it lies between the two samples. Otherwise the age is 0, as before.
  Discarding the first sample after a pause was rejected: it drops a real poll, so the cancel could be early. One report for each age was rejected, because a guard's send queue holds only seven.
- **Cost:** 128 more bytes in each report. A client whose heartbeat is not its host's monotonic time keeps the delay. Reports that a partition holds back still count from their arrival, which is the documented network delay.
- **Test:** `DisconnectScenarioTest.standbyThatResumesNeitherRestartsNorShortensTheTimeout` failed before the fix. `PollReporterTest.reportAfterAPauseNeverOverstatesTheSilence` covers other clocks.
