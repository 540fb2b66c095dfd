# `restore` accepted a directory whose last segment was cut

- **Found by:** an independent model tester that reproduced known limits.
- **Symptom:** `inspect` said intact, and the restored log had 11 of 40 final orders.
- **Cause:** Without a manifest, nothing recorded where the log ends.
- **Fix:** The metadata has the log's bounds, and `inspect`, `backup` and `restore` check them through one inspection. The bounds of a
  crashed replica are up to a second old, and a cut within that second is not detected.
- **Test:** `ReplicaBackupTest.refusesAStoppedReplicaWhoseLastSegmentIsCutBetweenTwoFlushes`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
- **Still open:** That last second, and a directory that an earlier release wrote last. No reader can notice it: the files are byte for byte those of a crash just before the lost flush.
  A writer could only by a second flushed write before each vote, or by segments of a fixed size, which is a new format; neither was built. `backup` does notice it, as it compares with three replicas.
  `ReplicaBackupTest.inspectionFindsACutWithinTheLastSecondBeforeACrash` is expected to fail.
