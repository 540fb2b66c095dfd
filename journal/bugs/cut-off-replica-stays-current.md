# A reader of a replica that was cut off stayed current for a whole election timeout

- **Finder:** an independent model tester of the [fix for slow links](slow-replication-link-stays-current.md).
- **Effect:** With `election_timeout_ms = 10000`, `isCurrent()` was true 7.9 s behind the lane's FINAL notices. A pause of the sequencer between a notice to a lane and that to the replicas did the same.
- **Cause:** FINALITY's option followed the election's measure of silence. The round trip is measured only when a heartbeat arrives.
- **Fix:** The option is also cleared after 0.5 s without a heartbeat. Elections and `status` are unchanged.
  **Cost:** While a sequencer stalls for longer, readers are not current and try other replicas, as they do with the default timeout.
- **Test:** `ProgressTest.aCutOffReplicaConfirmsNoFeedPositionAlthoughTheElectionTimeoutIsAMinute`, which fails with the old condition.
- **Reproduction:** On real processes a current reader is now at most 0.5 s behind, and six pauses of the sequencer left none behind.
