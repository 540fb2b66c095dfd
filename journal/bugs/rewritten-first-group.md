# A full disk and then a power loss made a replica empty

- **Effect:** The replica reported its last segment as damaged, and did not vote until its peers had repaired it. No flushed block was lost.
- **Cause:** After a segment's first group is flushed, the metadata names that segment. If that write failed for lack of space, the whole group was written again, although the metadata may have been stored. A power loss then tore the first group of a segment that had to exist.
- **Fix:** A repeated call writes only the metadata.
- **Test:** `ZeroedFilePoolTest.aPowerLossAtAnyOperationOfABurstLosesNoFlushedBlock` found it with seed 10. It crashes a few operations after a full disk, and its segments are short.
