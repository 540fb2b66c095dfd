# `DepthBook` dropped levels after its listener threw

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** A copy that was kept from the callbacks held two removed asks for good.
- **Cause:** The changes of the step were cleared in a `finally` block.
- **Fix:** The book keeps the index of the next change, and the next poll continues there. A book whose feed has failed now throws from
  every poll, not only from the first.
- **Test:** `DepthBookTest.reportsEveryLevelOfAStepWhoseFirstCallbackThrew`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
