# The first `prune` failed on a full disk

- **Found by:** an independent model tester of the operator's tools. It repeated on a full ext4 volume.
- **Cause:** A hard link needs no block, but the directory `archive` does.
- **Fix:** A replica without an archive creates the empty `archive.spare` at its start, and the first archival renames it.
- **Rejected:** Creating `archive` itself. An operator's `ln -s` or `cp -r` to that name would then go into the directory, where nothing reads it.
- **Test:** `SnapshotAndPruneTest.firstPruneCreatesNoDirectory`, which failed before the fix.
