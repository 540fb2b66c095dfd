# A new segment that was emptied before the metadata named it read as a spare

- **Found by:** a model developer, by reading the limits of the [reserve](cut-in-last-second-undetected.md).
- **Symptom:** After a crash between a segment's first vote and the next update of the metadata, a cut of that file to 0 bytes left a directory that `inspect` and `restore` took for intact.
- **Cause:** The flushing thread stored the segment's sequence only after it had published the blocks.
- **Fix:** The writer stores the sequence between the flush of a segment's first blocks and their publication.
- **Cost:** No additional flush, but one vote for each segment now follows the flush of the metadata, which used to delay the next vote.
- **Failed attempt:** Storing it after every first group, also one without blocks. `DamageTest.flippedBitIsHarmlessOrDetected` then got the empty flag for damage that lost no block.
- **Test:** `SegmentReserveTest.inspectionRestoreAndStartDetectThatANewSegmentIsEmptied`, which failed before the fix. `BlockLogTest.rollWithSpareCostsOnlyAnUpdateOfTheMetadata` counts the new write and flush.
  The window is one flush long, and was not hit on real processes.
