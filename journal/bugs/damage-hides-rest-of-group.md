# A forced election dropped final steps behind two damaged blocks of one group

- **Finder:** an independent model tester of the election fixes.
- **Effect:** Each of two survivors had a flipped bit in another block of one compacted group, and the steps from the second on were dropped unasked.
- **Cause:** A reader stops at the first defect of a group, so the unit of damage is the rest of that group.
- **Fix:** The election now [refuses and names the step](forced-election-truncates-after-read-stall.md), and both logs stay. **Not fixed:** the intact blocks after a defect in one group are still unreadable.
- **Test:** `ForcedElectionTest.givesUpNoFinalBlockOnItsOwn`. `DamageTest.anIntactBlockAfterADamagedOneOfItsGroupIsReadable` is expected to fail.
- **Reproduction:** The sequencer exits instead of serving, so the unchanged script does not pass.
