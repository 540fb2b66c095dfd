# `restore` accepted a directory whose last segment was cut

- **Found by:** an independent model tester that reproduced known limits.
- **Symptom:** `inspect` said intact, and the restored log had 11 of 40 final orders.
- **Cause:** Without a manifest, nothing recorded where the log ends.
- **Fix:** The metadata has the log's bounds, and `inspect`, `backup` and `restore` check them through one inspection. The bounds of a
  crashed replica are up to a second old, so a [reserve](cut-in-last-second-undetected.md) shows a cut within that second.
- **Test:** `ReplicaBackupTest.refusesAStoppedReplicaWhoseLastSegmentIsCutBetweenTwoFlushes`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
