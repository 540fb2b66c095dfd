# Two rolled-back disks and a late host lost final steps

- **Finder:** an independent model tester of the known issues.
- **Effect:** Four replicas elected a log without five final orders, which the fifth then truncated.
- **Cause:** The election rule allowed for one rollback among the restarted replicas.
- **Fix:** It allows for two, so without three synced replicas an election needs all five. A *host record* in shared memory keeps the earlier availability after process restarts, and turns a rollback without a reboot into an empty replica.
  A record cannot be proved fresh: a replica can run on another host and return with its old directory. A verified replica therefore does not start as synced, and one of them counts as a possible rollback. Spin refutes trusting the record (`TRUST_HOST_RECORD`).
  **Cost:** after a power loss, `format` or `restore`, the first election needs all five replicas, so a dead one must be started empty. The voter writes 32 bytes of shared memory in each duty cycle.
  **Not fixed:** with two hidden rollbacks and a third lost disk, Spin finds a lost final block, also if no fault destroys the last copy of a block that is already final.
- **Test:** `RollbackTest`, and `ReplicaScenarioTest.twoRolledBackReplicasFormNoQuorumWithTwoLaggingOnes`, which `PlantedBugTest` sees fail with the old rule. Spin refutes the old rule (`COUNT_ONE_ROLLBACK`), and seeded runs now roll two disks back. `RollbackTest.theLossOfAllThreeCopiesIsDetected` is expected to fail. [Two stale records](two-stale-host-records.md) are a bug of their own.
- **Reproduction:** Holds on real processes.
