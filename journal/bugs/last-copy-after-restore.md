# After a restore, the only replica with the first steps looked like a disk of an earlier restore

- **Finder:** a model audit of the incarnation rules, and a review of them for two rollbacks.
- **Effect:** With one wiped and one rolled-back disk the cluster waited. With two disks rolled back to their restored state it would have elected without the final steps.
- **Cause:** The disks are the same as after a second restore of one backup whose first election failed, beside one disk of the first restore. No rule can tell these apart.
- **Fix:** Unless three directories have never promised, that replica counts as absent, so the cluster waits. The log names it and both remedies. The [restore id](../restore-id.md) has since ended that wait, unless two replicas are known to be empty and another is unverified.
- **Failed attempt:** A candidate id in each promise could show that two granters belong to the holder's restore. A prototype of `IncarnationSelector` assumed that best case, by matching epochs, and still elected nobody.
  The unused directory has lost its votes, so two replicas are empty, and the granters were never synced, so they are unverified. That election can give an epoch two winners.
  Also trusting the unused directory in the selector did not help, and made `fourFormattedDirectoriesWaitForTheFifthReplica` fail.
- **Why no design ends the remaining wait:** Let the cluster continue, and finalize a further step on the same three replicas. Then wipe one, restore one again, and roll the third back during its reboot.
  All five disks are as before, and an election would lose that step without notice. It is the case of any two empty replicas beside a rebooted host, for which Spin refutes an election (`ELECT_WITH_TWO_EMPTY`).
  `theOnlyCopyIsAdoptedBesideAWipedAndAnUnusedDirectory` is therefore a row of the fault model.
- **Test:** `IncarnationTest.twoRollbacksToTheRestoredDiskDoNotDropTheLastCopy`. It fails with the fix reverted. `theOnlyCopyOfTheFirstStepsAfterARestoreIsAdopted` has a wiped and a rolled-back disk. With an unused directory in place of the second, `forcedElectionKeepsTheOnlyCopyBesideAWipedAndAnUnusedDirectory` applies.
- **Reproduction:** None on real processes. Seed 4304 of a run of 20,000 reached this wait, and ended with `NO_PROGRESS`, because the simulated operator knew only the remedy for an old disk.
  With the restore id it needs only the forced election, and `RestoreScenarioTest.theLoggedRemedyKeepsTheOnlyCopyOfTheFirstStepsAfterARestore` shows that this loses no final step.
