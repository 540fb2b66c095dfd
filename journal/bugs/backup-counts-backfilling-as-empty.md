# `backup` counted a backfilling directory as empty

- **Found by:** an independent model tester, by reading.
- **Symptom:** For a stopped cluster, it ignored that directory's steps, and tolerated one rolled-back disk instead of two.
- **Cause:** Any loss made a directory empty, also that of the log's start. A replica starts on such a directory with its vote.
- **Fix:** Only a lost end does (`StoredLog.hasLostEnd`).
- **Test:** `DamageTest.backfillingDirectoryHasItsEndUntilItsLastSegmentIsLost`. It was not run on real processes.
