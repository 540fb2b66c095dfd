# A bare resume step hid a restore

- **Found by:** an independent model tester that reproduced the known issues.
- **Symptom:** A client that resumed with `setResumeStep(18)` after a restore to step 7 kept ten lost orders as final, and missed a fill.
- **Cause:** The step came without a history to compare.
- **Fix:** `ResumeCheck` refuses an incarnation that begins below the resume step, unless the state file has followed it.
  `setResumeStep(step, incarnation)` and the checkpoint key `incarnation` serve callers that know better. A point that is taken before the
  check carries the expectation on. A history of over 4,096 epochs now also notices a restore before its oldest entry.
- **Test:** `ClientStartTest.bareResumeStepAfterARestoreNeedsItsIncarnation` and `resumePointOfAnUncheckedBareStepIsCheckedToo`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
