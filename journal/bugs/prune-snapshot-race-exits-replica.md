# `prune` ended a replica that completed a snapshot meanwhile

- **Found by:** an independent model tester of the storage.
- **Symptom:** The replica exited with `cannot archive N.snapshot: no such file or directory`.
- **Cause:** The applier deleted a redundant snapshot that the prune had listed.
- **Fix:** The prune skips a snapshot that no longer exists.
- **Test:** `LogArchiveTest.skipsASnapshotThatIsDeletedDuringThePrune`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
