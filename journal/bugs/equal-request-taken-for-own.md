# Another program's equal request was taken for an unapplied FIX request

- **Found by:** a model, by reading.
- **Symptom:** After a crash, `novara order` took the id of a stored request. With equal fields, the gateway reported that order as the FIX order.
- **Cause:** The gateway's ids were consecutive, and other programs continue at a firm's last id.
- **Fix:** A request's id is the time in microseconds, and more than 16 above the previous one. A program must now choose that very id. Nothing can tell
  such a step from the gateway's, because the log does not name a sender. Treating all steps after a foreign one as foreign was dropped: a crash can leave an own
  request behind a foreign step that is not yet stored, and it would get `busy` although it was applied.
- **Test:** `OrderIdentityTest.anEqualOrderUnderOneOfTheNextIdsIsAnotherPrograms`, which failed before the fix. `anEqualOrderUnderTheSameIdIsAnotherPrograms` is expected to fail.
- **Reproduction:** There is none.
