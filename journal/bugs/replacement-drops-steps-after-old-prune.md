# Replacements dropped the steps between an old prune and its snapshot

- **Found by:** an independent model tester.
- **Symptom:** Release 0.1.0 pruned a log. After an upgrade and five disk replacements, each with a peer's archive, the steps 3,001 to about 30,000 existed nowhere. They had never been pruned.
- **Cause:** Up to 0.4.0, a prune wrote no snapshot at the log's new start. A peer offers its oldest snapshot in place of a pruned block, so the blocks between the start and that snapshot were neither sent nor archived.
- **Fix:** The [copy of the archives](../archive-backfill.md) covers all blocks before the replica's own log. A peer that has such a block only in its log first links that segment into its archive.
- **Cost:** None beyond that copy.
- **Test:** `ArchiveBackfillScenarioTest.blocksBeforeTheOldestSnapshotOfALogSurviveTheReplacementOfEveryDisk`.
