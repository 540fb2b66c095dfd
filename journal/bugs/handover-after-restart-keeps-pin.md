# `handover` did not end a pin that only an absent sequencer knew

- **Found by:** an independent model tester.
- **Symptom:** The pinned sequencer was paused, the others restarted, and `handover` succeeded. When the pinned one resumed, it took the lead from the host of the lane clients.
- **Cause:** The leader recorded the operator's choice only if it differed from the pin that it knew, and after its restart it knew none.
- **Fix:** It records the first choice in each epoch, which orders it after every earlier pin.
- **Cost:** None.
- **Test:** `SequencerReportsTest.handoverEndsAPinThatOnlyAnAbsentSequencerKnows`, which failed before the fix.
