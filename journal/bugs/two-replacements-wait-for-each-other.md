# The runbook never reached the second of two lost disks

- **Found by:** an independent model tester of the [copy of the archives](../archive-backfill.md), which had caused it.
- **Symptom:** Two disks were lost, and the oldest archived files had been moved away. The first replacement stayed `backfilling`, and `status` said to replace no other disk yet.
- **Cause:** A gap in the archives needs the answers of all four peers, and the second lost replica gave none. The wait is right, because a replica that is down can have the only copy. The advice was wrong for a disk that is already lost.
- **Fix:** `status` and both runbooks say to start such a replica at once, and only forbid erasing another disk.
- **Cost:** None.
- **Test:** `ArchiveBackfillScenarioTest.copyWaitsForTheOnlyPeerThatHasTheOldestBlocks` has the wait. No test reads the advice.
