# `--keep-through-step` erased readable steps before its step (open)

- **Found by:** an independent model tester. Release 0.6.0 has it too.
- **Symptom:** The sequencer named step 914. With that option, the steps 243 to 914 were erased, and the sequencer exited.
- **Cause:** The replica was to cut its log before the block that no replica can read. But a cut ends at the segment's first defect, and this one had an earlier defect that only a lagging peer covered. The sequencer then followed the shorter log, and dropped its own copy.
- **Fix:** A replica refuses a cut that would erase a readable block, and logs that.
- **Still open:** The election then waits. To end it without that loss, the replica would have to rewrite the segment with the blocks that its peers have. That was not tried.
- **Test:** `DamageTest.abandoningABlockErasesNoReadableBlockBeforeIt`. `abandonsABlockThatFollowsAnotherDefectOfItsSegment` is expected to fail.
