# A feed reader stayed on a partitioned or slow replica

- **Found by:** an independent model tester of the client library. The slow replica was a known issue.
- **Symptom:** A book that was polled every 250 ms lacked a bid that had been final for 20 s.
- **Cause:** The deadline was checked only in a poll without work, and heartbeats counted as work. Heartbeats without a sequencer also reset
  the failure count, so `tail -f` never warned. No rule covered slow delivery.
- **Fix:** Every poll checks the deadline. `DeliveryMonitor` also leaves a replica that delivers under half of the outstanding steps in 10
  s, and doubles that time, so a long catch-up restarts its replay a few times. `isCurrent()` shows an outage; `poll` does not throw for
  one, because running programs ride it out.
- **Test:** `FeedReaderTest.connectsAndLeavesSilentAndPartitionedReplicasAtAnyPollInterval`,
  `countsFailuresWhileOnlyAPartitionedReplicaIsReachable` and `leavesAReplicaThatDeliversSlowly`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
