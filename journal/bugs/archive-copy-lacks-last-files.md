# A copy of an archive that lacked files read as whole

- **Found by:** the model that wrote the archive's verification, by reading.
- **Symptom:** After an interrupted copy, `inspect` said intact, and `trades --directory` exited with 0. A missing file between others gave only a note.
- **Cause:** Each segment names its predecessor, but nothing named the last one, or told a missing file from a gap of the replica.
- **Fix:** Each prune adds an empty file whose name has its first and last step, and sorts before its segments. A copy that ends before such a range, or has a gap in one, is damaged.
  The name also has the last segment's digest, so the range of a history that a restore replaced demands no step of the current one.
- **Cost:** One empty file and one directory sync for each prune.
- **Test:** `LogArchiveTest.copyOfAnArchiveShowsThatItLacksItsLastFiles` and `copyOfAnArchiveMayLackItsFirstSegmentsButNoneBetweenOthers`. Both failed before the fix.
- **Still open, without a possible fix:** A copy without the range file of the last prune, and without its last segments, is byte for byte an intact archive of an earlier time or release.
  `copyOfAnArchiveShowsThatItLacksAWholePrune` is expected to fail.
