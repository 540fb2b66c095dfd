# A gap hid all older archived segments

- **Found by:** an independent model tester that followed up leads from reading.
- **Symptom:** After each replica had missed one nightly prune, nothing served the first day's trades, although all five held them.
- **Cause:** Archived segments were found by following links back from the log. A peer's snapshot starts a segment without a link.
- **Fix:** `ArchiveReader` finds a block by the segments' bases, and accepts it by the epoch history, in any file. The snapshots before a
  peer's snapshot are archived instead of deleted. A replica still does not fetch the steps of its gap.
- **Test:** `LogArchiveTest.blocksBeforeAPeersSnapshotStayReadable`, which fails with the fix taken out, and
  `ignoresTheBlocksOfAnotherRestoreWithTheSameEpoch`.
- **Reproduction:** The script passes on 7f092c2.
