# Root's client locked the owner out of a state file that lacked its lock file

- **Found by:** an independent model tester, who saw it once.
- **Symptom:** After root had opened the state file, its owner could not.
- **Cause:** Root created the lock file, readable by root alone. [An earlier fix](root-client-creates-state-file.md) covered only the lane directory.
- **Fix:** Root gives a new lock file to the owner of the existing state file.
- **Test:** `LaneFilesTest.rootGivesANewStateLockToTheStateFilesOwner`, which needs root, and failed before the fix. It was not repeated on processes.
