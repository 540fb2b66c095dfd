# Two replicas with one archive used the same temporary name for a `.range` file

- **Found by:** reading.
- **Symptom:** Not seen on processes. It needs two prunes at once, and equal first segments, as after a restore. One prune would fail.
- **Cause:** The temporary name came from the first listed file, and each writer first deletes a file of that name.
- **Fix:** The name has the salt of the replica's active segment. It costs nothing.
- **Test:** `LogArchiveTest.twoReplicasWriteEqualRangesToOneArchiveAtOnce`, which fails with the fix removed.
