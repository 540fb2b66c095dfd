# A restart ended the copy of the snapshots among backfilled blocks

- **Found by:** an independent model tester, as a question. The simulator then showed it.
- **Symptom:** The replica never got those snapshots, so it replayed each old step from the log's start.
- **Cause:** Only the end of a backfill began that copy. A full disk ended it too.
- **Fix:** The log shows where a backfill has joined it, by the sequence of the segment there. Each start continues after the last stored snapshot before that block.
- **Cost:** Until a prune passes that block, each start asks each peer once, and can copy a few snapshots that the replica had deleted as redundant.
- **Test:** `BackfillScenarioTest.copyOfTheSnapshotsAmongTheOldBlocksResumesAfterARestart`, which failed before the fix.
