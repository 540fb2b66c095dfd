# A restarted session never became ready while it got fills

- **Found by:** an independent model tester of the client library.
- **Symptom:** `isReady()` stayed false for 20 s, so the firm could not cancel.
- **Cause:** The orders were queried only while no event was open.
- **Fix:** Only own requests delay the query. `LaneTracker` keeps the events that arrive before its result, and applies those after the step
  of each page.
- **Test:** `LaneTrackerTest.loadsTheOrdersWhileFillsAreOpenAndNeverWaitsForTheQuery`; `LaneTrackerRandomTest` now delays the query.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
