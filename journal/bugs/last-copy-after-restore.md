# After a restore, the only replica with the first steps looked like a disk of an earlier restore

- **Finder:** a model audit of the incarnation rules, and a review of them for two rollbacks.
- **Effect:** With one wiped and one rolled-back disk the cluster waited. With two disks rolled back to their restored state it would have elected without the final steps.
- **Cause:** The disks are the same as after a second restore of one backup whose first election failed, beside one disk of the first restore. No rule can tell these apart.
- **Fix:** Unless three directories have never promised, that replica counts as absent, so the cluster waits. The log names it and both remedies. The wait itself remains.
- **Failed attempt:** A candidate id in each promise could show that two granters belong to the holder's restore. A prototype of `IncarnationSelector` assumed that best case, by matching epochs, and still elected nobody.
  The unused directory has lost its votes, so two replicas are empty, and the granters were never synced, so they are unverified. That election can give an epoch two winners.
  Also trusting the unused directory in the selector did not help, and made `fourFormattedDirectoriesWaitForTheFifthReplica` fail.
- **Test:** `IncarnationTest.twoRollbacksToTheRestoredDiskDoNotDropTheLastCopy`. It fails with the fix reverted. `theOnlyCopyOfTheFirstStepsAfterARestoreIsAdopted` is expected to fail.
- **Reproduction:** None on real processes. Seed 4304 of a run of 20,000 reached this wait, and ended with `NO_PROGRESS`, because the simulated operator knew only the remedy for an old disk.
  It now applies the logged one for a last copy too, if two replicas have lost data and no other has the first epoch. `RestoreScenarioTest.theLoggedRemedyKeepsTheOnlyCopyOfTheFirstStepsAfterARestore` shows that this loses no final step.
  The first form lacked that last condition. An independent review showed that it hid a planted bug, and in four seeds it took a disk that had just been emptied for the last copy.
