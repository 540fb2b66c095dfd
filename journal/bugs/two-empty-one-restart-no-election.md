# Two empty replicas and one process restart stopped the venue

- **Finder:** an independent model tester of the known issues.
- **Effect:** All five ran and three logs were intact, but only `--accept-data-loss` resumed service.
- **Cause:** The restarted replica could have had an old disk.
- **Fix:** Its host record verifies the disk, and five present replicas then elect; see the [election rule](two-rollbacks-lose-final-step.md). If that host has rebooted, the cluster still waits: Spin refutes electing then (`ELECT_WITH_TWO_EMPTY`).
- **Test:** `RollbackTest.twoEmptyReplicasAndARestartedProcessElect`. It fails with the old rule.
- **Reproduction:** Holds on real processes.
