# `--keep-through-step` erased readable steps before its step

- **Found by:** an independent model tester. Release 0.6.0 has it too.
- **Symptom:** The sequencer named step 914. With that option, the steps 243 to 914 were erased, and the sequencer exited.
- **Cause:** The replica was to cut its log before the block that no replica can read. But a cut ended at the segment's first defect, and this one had an earlier defect that only a lagging peer covered. The sequencer then followed the shorter log, and dropped its own copy.
- **First attempt:** The replica refused a cut that would erase a readable block. That lost nothing, but the election waited for ever.
- **Fix:** A truncation needs only the position of the new last block, and no intact path to it. So the replica cuts after the last readable block before the lost one. The earlier defect stays as damage to final blocks, and is repaired like any other once the venue runs.
- **A race beside it:** A read that began before a cut could report its block afterwards. That block then counted as damaged and not final, which starts a cut at the first defect. The log now ignores a report of a block that has left its segment.
- **Cost:** None.
- **Variant:** [A start did the same](start-erases-readable-final-blocks.md) without any option.
- **Test:** `DamageTest.abandon*`, `defectBeforeAnAbandonedBlockWaitsForItsRepair` and `GroupDamageTest.reportOfAReadThatPrecedesATruncationIsIgnored`, which failed before the fix. On real processes, the election had waited for 60 s. It now ends, and all five replicas export the kept steps.
