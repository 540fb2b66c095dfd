# After a restore, the only replica with the first steps looked like a disk of an earlier restore

- **Finder:** a model audit of the incarnation rules, and a review of them for two rollbacks.
- **Effect:** With one wiped and one rolled-back disk the cluster waited. With two disks rolled back to their restored state it would have elected without the final steps.
- **Cause:** The disks are the same as after a second restore of one backup whose first election failed, beside one disk of the first restore. No rule can tell these apart.
- **Fix:** Unless three directories have never promised, that replica counts as absent, so the cluster waits. The log names it and both remedies. The wait itself remains. A random candidate id, stored with each promise and used as the epoch id, could tell the two apart if a granter keeps its disk; it was not built.
- **Test:** `IncarnationTest.twoRollbacksToTheRestoredDiskDoNotDropTheLastCopy`. It fails with the fix reverted. `theOnlyCopyOfTheFirstStepsAfterARestoreIsAdopted` is expected to fail.
- **Reproduction:** None on real processes.
