# A forced election never completed on logs that were damaged before their snapshots

- **Finder:** an independent model tester of storage and recovery.
- **Effect:** The sequencer stayed at step 0, and both surviving replicas became `conflicting`.
- **Cause:** Recovery cut each log before its snapshot, and an election compares only logs.
- **Fix:** With the [deferred repair](old-damage-on-three-replicas-stops-cluster.md), the logs keep their ends, so the steps after the snapshot survive too. A replica offers its snapshot in place of an unreadable block. A log that must be cut before its snapshot continues after that snapshot.
- **Test:** `ReplicaScenarioTest.forcedElectionKeepsTheStepsAfterABlockThatBothRemainingDisksHaveLost` and `DamageTest.logThatDamageHasCutBeforeItsSnapshotContinuesAfterIt`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
