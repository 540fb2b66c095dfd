# Files without metadata hid the evidence of lost steps

- **Found by:** an independent model tester.
- **Symptom:** `trades` and `export` exited with 0 on a backup that was killed while it copied a segment. So did `inspect` and `export` on a copy of an archive that lacked its last segments and its `.range` files, but had later snapshots.
- **Cause:** A directory without metadata is read through a view of its newest segment, in which neither the backup's marker nor a snapshot was visible.
- **Fix:** The marker is looked up in the real directory. A snapshot after the last step is a loss if its history has all final blocks of the files.
- **Cost:** The header of each archived snapshot is read once more.
- **Test:** `LogArchiveTest.backupThatWasInterruptedBeforeItsMetadataIsIncomplete` and `snapshotShowsThatACopyWithoutRangesLacksItsLastSegments`, which failed before the fix.
