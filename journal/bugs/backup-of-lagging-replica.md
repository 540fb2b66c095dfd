# `backup` exited with 0 for a replica that had not caught up

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The copy lacked the rest of the day, without a warning.
- **Cause:** `backup` read only the directory, whose empty flag does not show a lag.
- **Fix:** `backup` asks all replicas for their status. At most two of those that answer lack a final step, which bounds the last one. It
  waits until its replica is synced and final through that bound, or refuses. A stopped replica's files are held to the same bound. The
  command now needs the cluster file and the replica's key. For a stopped cluster, see `backup-of-stopped-cluster.md`.
- **Test:** `BackupFinalityTest`, and `ReplicaBackupTest.backupRefusesACopyThatMayLackAFinalStep`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
