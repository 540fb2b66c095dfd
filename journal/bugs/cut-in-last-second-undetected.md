# A cut within a crashed replica's last second was not detected

- **Finder:** reading, as the limit of the [log's bounds](cut-segment-restored-without-error.md).
- **Effect:** `inspect` said intact, and `restore` omitted the final steps behind the cut.
- **Cause:** A file that is cut between two flushes equalled that of an earlier crash.
- **Fix:** The writer makes the file durably longer than each group before it writes the group, by a hole of 1 to 2 MiB. No crash then leaves a file that ends in or with its last group.
  A backup copies the active segment only through its last group, because the replica fills the hole meanwhile.
  **Cost:** one more flush for each segment, and one more page write for each MiB.
- **Test:** `SegmentReserveTest`: a cut at each page, and no false report after 2,000 power losses. It replaces `ReplicaBackupTest.inspectionFindsACutWithinTheLastSecondBeforeACrash`, which failed before the fix.
- **No fix:** A segment that 0.4.0 wrote has no reserve, and the cut file is byte for byte that of an earlier crash. So is a file whose last groups are zeroed.
  Only a second flushed write before each vote could record those groups, and the same fault can undo that write.
  Marks in the reserve, ahead of the next group, were rejected by reasoning: an interrupted flush can zero all that it touches, so a start would take power losses for damage.
  One directory also cannot show that its replica was not simply a second behind the other four.
  `SegmentReserveTest.inspectionFinds*` are expected to fail, and are a row of the fault model.
- **Reproduction:** On real processes, `inspect` reported the cut of the last flush on five of five killed replicas.
