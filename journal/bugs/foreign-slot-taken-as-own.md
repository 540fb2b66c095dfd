# A restarted client took another program's result for its own

- **Found by:** an independent model tester of the client library.
- **Symptom:** A purchase that never reached the lane was reported FILLED and FINAL, with the result of a sale by `novara order`.
- **Cause:** After a crash inside `offer`, the other program used the same slot and id, and only the id was compared.
- **Fix:** `RequestChannel.holdsRequest` compares every word of the request.
- **Test:** `ClientRestartTest.doesNotTakeAnotherProgramsResultWithTheSameIdForItsOwn`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
