# No alert fires while two replicas' disks hang

- **Found by:** an independent model tester.
- **Symptom:** Prometheus counts five voters, although three are left.
- **Cause:** `synced_replicas` counts a replica that is present and synced, whether or not it flushes.
- **Fix:** The leader's count omits a replica whose vote is overdue by ten election timeouts. `status` and the rules both read that count.
- **Test:** `ClusterObserverTest.leaderCountsNoReplicaWithAHungDisk`. It replaces an expected failure of the rules, whose input still had five voters.
