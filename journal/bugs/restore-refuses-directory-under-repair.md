# Open: `restore` names a step for a directory under repair, and then refuses it

- **Found by:** an independent model tester of [the fix for directories with the empty flag](restore-refuses-conflicting-directory.md).
- **Symptom:** The cluster was lost while a replica fetched a damaged block below its snapshot again. `inspect` called that directory intact. `restore` offered one step, and then refused it: "its log ends at block 209, before its newest snapshot". Nothing wrong is restored.
- **Cause:** The repair sets the empty flag and cuts the log, but keeps the later snapshots. `inspect` allows that only with the flag, which the restored copy lacks.
- **Status:** No fix was tried, for lack of time. The copy should start after the newest snapshot, as `BlockLog.restartAfter` does. Dropping the later snapshots instead would lose final steps.
- **Test:** `ReplicaBackupTest.restoreOfADirectoryUnderRepairKeepsTheStepsOfItsSnapshot`, expected to fail.
