# A copy of an archive needed the start of an epoch

- **Found by:** an independent model tester of the fixes to backups and archives.
- **Symptom:** Without the first day's files, the second day's trades were unreadable.
- **Cause:** The venue's settings came only from the metadata or an epoch's first block.
- **Fix:** They come from a snapshot's book too.
- **Test:** `StoredFeedTest.copyOfAnArchiveNeedsNoStartOfAnEpoch`. It fails with the fix taken out.
- **Reproduction:** The script passes on 0aa4c95.
