# `backup` replaced an unrelated file named `manifest`

- **Found by:** a model developer, by reading. It repeated on real processes, with exit code 0.
- **Cause:** The check of the target knew only metadata, segments and snapshots. The cleanup of an interrupted copy, which always ran, also deleted `manifest` and partial files.
- **Fix:** Both use one list of names. Without the marker of an interrupted copy, a target with any of them is refused.
- **Test:** `ReplicaBackupTest.backupKeepsAnUnrelatedFileInItsTarget`, which failed before the fix.
