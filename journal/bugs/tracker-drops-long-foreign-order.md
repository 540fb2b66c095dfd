# A tracker dropped another host's long order

- **Found by:** an independent model tester of the fixes to the client library.
- **Symptom:** An order that rested after 300 fills was missing from the settled tracker.
- **Cause:** It had no quantity and no open change between its fills and its completion, so it was removed.
- **Fix:** It stays until its completion.
- **Test:** `LaneTrackerTest.keepsAnotherProgramsLongOrderUntilItsCompletion`. Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
