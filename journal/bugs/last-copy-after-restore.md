# After a restore, the only replica with the first steps looked like a disk of an earlier restore

- **Finder:** a model audit of the incarnation rules, and a review of them for two rollbacks.
- **Effect:** With one wiped and one rolled-back disk the cluster waited. With two disks rolled back to their restored state it would have elected without the final steps.
- **Cause:** The disks are the same as after a second restore of one backup whose first election failed, beside one disk of the first restore. No rule can tell these apart.
- **Fix:** Unless three directories have never promised, that replica counts as absent, so the cluster waits. The log names it and both remedies. The wait itself remains.
- **Test:** `IncarnationTest.twoRollbacksToTheRestoredDiskDoNotDropTheLastCopy`. It fails with the fix reverted.
- **Reproduction:** None on real processes.
