# After an orderly stop under load, no replica knew that the last steps are final

- **Finder:** an independent model tester of the core.
- **Effect:** The feeds and a backup lacked steps that were reported FINAL.
- **Cause:** The sequencer resigned in the cycle of the last vote, before it announced the position. A replica also stored a position only while it had a sequencer.
- **Fix:** An `Append` precedes each `Resign`, and the replica stores the position in any phase.
- **Test:** `FinalityTest.theLastSequencerAnnouncesItsFinalPositionBeforeItResigns`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
