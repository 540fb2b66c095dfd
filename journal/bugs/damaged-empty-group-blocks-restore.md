# A damaged group without blocks made `backup` and `restore` refuse a readable log

- **Finder:** the simulator, with a temporary check that ran the offline commands on each disk at each start.
- **Effect:** `inspect` said intact, and both commands failed with "two reads differ". After one more start they succeeded, but each restored replica reported damage. It was not run on real processes.
- **Cause:** The group was between a segment's first group and its first block. `LogReader` seeks past such groups, and `SegmentScan` stopped there.
- **Fix:** `SegmentScan` seeks in the same way. **Cost:** one binary search for each scanned segment.
- **Test:** `ReplicaBackupTest.damagedGroupWithoutBlocksAtTheStartOfASegmentPreventsNoBackupOrRestore`, which failed before the fix.
