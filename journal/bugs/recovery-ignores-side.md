# Recovery matched a sale with a logged purchase

- **Found by:** an independent model tester of the client library.
- **Symptom:** A BUSY sale was reported FILLED and FINAL.
- **Cause:** A logged 0 matched any value, and a plain purchase has the flags 0.
- **Fix:** `RequestRecovery` compares each field that the type uses for equality.
- **Test:** `ClientRestartTest.doesNotTakeAnotherProgramsResultWithTheSameIdForItsOwn`.
  It needs this fix and that of the slot, and was seen to fail without both.
- **Reproduction:** The script passes with the fix.
