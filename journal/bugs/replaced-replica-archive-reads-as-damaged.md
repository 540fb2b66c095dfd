# `inspect` called a replaced replica damaged

- **Found by:** an independent model tester of the [copy of the archives](../archive-backfill.md), which had caused it.
- **Symptom:** The files of the first prune had been deleted everywhere. After a disk's replacement, `inspect` reported block 1 as damaged, instead of noting the gap.
- **Cause:** The replica archives its empty first segment when it installs a snapshot. The first copied segment named its predecessor on the peer, which had the same number, so the empty file seemed to have lost its end.
- **Fix:** A file that was archived without blocks is no predecessor.
- **Cost:** None. From reading, a replica that was only down can still meet the same numbers by chance, if its peers have deleted the files that follow its own. The report is then "damaged" in place of a gap.
- **Test:** `LogArchiveTest.emptyFirstSegmentOfAReplacementIsNotThePredecessorOfAPeersSegment`, which failed before the fix.
