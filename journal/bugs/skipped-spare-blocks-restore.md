# `backup` and `restore` refused a directory after a full disk

- **Found by:** an independent model tester that followed up leads from reading.
- **Symptom:** They reported a last segment as missing that had never existed.
- **Cause:** Each failed creation of the spare file used up a sequence number, and the gap looked like a lost segment.
- **Fix:** The number is used again. The gap counts only for metadata without the log's bounds, so such a directory of an earlier release is
  accepted after one start.
- **Test:** `ReplicaBackupTest.acceptsADirectoryInWhichASpareCouldNotBeCreated`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
