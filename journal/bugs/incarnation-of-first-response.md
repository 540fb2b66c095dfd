# `getIncarnation` threw for a first response after a failover

- **Found by:** an independent model tester that reviewed the changes of release 0.4.0.
- **Symptom:** `IllegalArgumentException` for each response before the start of its epoch was final.
- **Cause:** The lookup required the epoch in the final history, but a sequencer admits requests before that.
- **Fix:** The id is looked up by generation, also in the history of the state file.
- **Test:** `ClientIncarnationTest.knowsTheIncarnationOfAnEpochWhoseStartIsNotFinal`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
