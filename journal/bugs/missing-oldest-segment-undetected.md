# A log without its oldest segment read as pruned

- **Finder:** an independent model tester who followed leads from reading the code.
- **Effect:** `inspect` and `backup` exited with 0, and the replica never fetched the blocks again.
- **Cause:** Nothing recorded how far the log was pruned.
- **Fix:** The metadata stores the first block before a prune moves a file. A later start is a defect, with a [deferred repair](old-damage-on-three-replicas-stops-cluster.md): discarding the log at once would have stopped a cluster in which several replicas lack that file.
- **Test:** `LogBoundsTest.tellsAMissingStartFromAPrunedOne` and `ReplicaScenarioTest.replicasThatLostTheirOldestSegmentFetchItAgain`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
