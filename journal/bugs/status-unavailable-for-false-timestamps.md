# One lane's false timestamps made `status` exit with 3

- **Found by:** the model that wrote the sequencer's stall monitor, by reading.
- **Symptom:** If the only sender's timestamps were false, a healthy venue was `UNAVAILABLE`.
- **Cause:** The monitor took any ten requests without a step for a fault of the venue.
- **Failed attempts:** The monitor ignored a lane whose timestamps it could prove false, first by a second and then by a sample interval. A smaller error gave the same samples as a request that the venue answered late.
- **Fix:** It counts only the requests of a lane on which it has seen a request within one bound of its timestamp. That needs a sample in each duty cycle. The other requests still count as BUSY for their lane.
- **Cost:** While requests have caused no step for 100 ms, the replication thread reads the tails in each duty cycle. If that cycle is longer than the bound, it sees only some requests in time, so the stall of a slow sender shows later.
- **Test:** `LaneMonitorTest.refusedRequestsWithFalseTimestampsAreNoStall`, which fails with the fix removed.
