# `backup` of a stopped cluster exited with 0 without the last final steps

- **Found by:** the model that made `backup` ask the replicas, by reading.
- **Symptom:** For a replica that had stopped before the others, the command printed a caution and exited with 0.
- **Cause:** With no quorum to ask, it trusted one directory. No marker in that directory can help: the replica can be stopped after an orderly stop of
  the sequencers, and the others started again.
- **Fix:** The intact directory of a replica on this host counts like its answer. With fewer than three of either, the command refuses.
- **Cost:** A stopped cluster on separate hosts must be started for a backup. Its directories can still be copied as they are, and restored.
- **Test:** `StoppedClusterBackupTest` runs the command on real directories. Both cases failed before the fix.
