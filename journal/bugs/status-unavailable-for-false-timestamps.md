# One lane's false timestamps made `status` exit with 3

- **Found by:** the model that wrote the sequencer's stall monitor, by reading.
- **Symptom:** If the only sender's timestamps were false, a healthy venue was `UNAVAILABLE`.
- **Cause:** The monitor took any ten requests without a step for a fault of the venue.
- **Fix:** It ignores a lane whose newest timestamp precedes the last sample at which that request was unpublished, or is more than a sample interval ahead. A first fix tolerated a whole second. Those requests still count as BUSY for their lane.
- **Cost:** While no step becomes final, the replication thread reads one slot in each ring of a sending lane at each heartbeat.
- **Limit:** An error below the sample interval gives the same samples as a request that the venue answered late, and still counts. `LaneMonitorTest.timestampsThatAreWrongByLessThanASampleIntervalAreNoStall` is expected to fail.
- **Test:** `LaneMonitorTest.refusedRequestsWithFalseTimestampsAreNoStall`, which fails with the fix removed.
