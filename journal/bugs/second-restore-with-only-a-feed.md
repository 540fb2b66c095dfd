# A verifier with only a feed missed a second restore after 4,096 epochs

- **Found by:** a model developer, by reading; a test confirmed it. It was not run on real processes.
- **Symptom:** A gateway whose host has no sequencer waited without an error, however far the restored venue advanced.
- **Cause:** [That fix](second-restore-before-known-epochs.md) needs a lane directory. `HistoryVerifier` took a history that ends before its ring for that of a replica that is behind.
- **Fix:** Such a history proves the divergence once its final step has reached the ring's oldest epoch. The last common step is 0.
  Before that step, a replica that is behind sends the same history. A gateway therefore also reports the divergence once its feed is current, and rebuilds its cache.
  From reading, a `RemoteClient` never waited: its bind fails if the log ends before its position.
- **Test:** `HistoryVerifierTest.detectsASecondRestoreBeforeTheOldestKnownEpoch`, which failed before the fix, and `SecondRestoreTest`, which fails without the second check.
