# One start after a restore made `restore` refuse a recovered directory

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** A directory from before a restore held the only copy of a final trade. After one start as `conflicting`, `inspect` said intact, but `restore` refused it, with no way on.
- **Cause:** The directory is behind its host's record, so the start stores the empty flag. `restore` refused every directory with that flag.
- **Fix:** The flag shows only that later steps may be missing. `restore` says so, names the steps, and accepts an intact directory with steps once `--keep-through-step` is given. `backup` still refuses it.
- **Rejected:** Not storing the flag for another generation. That changes elections, and helps no directory that has the flag already.
- **Test:** `ReplicaBackupTest.restoreOfAnIntactDirectoryWithTheEmptyFlagNeedsAChoice`, which failed before the fix, and `restoreRefusesAWipedDirectory`.
