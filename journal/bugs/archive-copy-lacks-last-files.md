# A copy of an archive that lacked files read as whole

- **Found by:** the model that wrote the archive's verification, by reading.
- **Symptom:** After an interrupted copy, `inspect` said intact, and `trades --directory` exited with 0. A missing file between others gave only a note.
- **Cause:** Each segment names its predecessor, but nothing named the last one, or told a missing file from a gap of the replica.
- **Fix:** Each prune writes a list of the files that it added, whose name sorts before theirs. A copy that lacks a listed file is damaged.
- **Failed attempt:** An empty file that named only the steps and the last segment. An independent model tester showed that it missed a lost snapshot or first segment, and a loss behind the
  longer files of a history that a restore had replaced. It also made a prune need free space.
- **Cost:** One small file and two flushes for each prune. The operator deletes the list with its files.
- **Test:** `LogArchiveTest.copyOfAnArchiveShowsThatItLacksItsLastFiles`, `inspectionOfACopyNamesAnyMissingFile` and `filesOfALongerHistoryNeitherHideNorCauseALoss`. Each failed before its fix.
- **No fix is possible:** A copy without the range file of the last prune, and without its last segments, is byte for byte an intact archive of an earlier time or release.
  A file of the earlier prune cannot announce the next one, because that may never come, and a copy that was made before it is complete.
  `copyOfAnArchiveShowsThatItLacksAWholePrune` makes its copy before the prune. It is expected to fail, and is a row of the fault model.
