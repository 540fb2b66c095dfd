# A forced election dropped final steps behind two damaged blocks of one group

- **Finder:** an independent model tester of the election fixes.
- **Effect:** Each of two survivors had a flipped bit in another block of one compacted group, and the steps from the second on were dropped unasked.
- **Cause:** A reader stopped at the first defect of a group, so the unit of damage was the rest of that group.
- **Fix:** It now searches the group for the intact block that it needs, also behind a damaged group header. That header still costs the group's first block. If no replica can supply a block, the election [refuses and names the step](forced-election-truncates-after-read-stall.md).
- **Test:** `GroupDamageTest.eachBlockOutsideADamagedSectorIsReadable`, seen to fail before the fix.
- **Reproduction:** Holds on real processes.
