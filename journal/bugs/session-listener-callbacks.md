# A session lost a timeout whose callback threw, and hid `onBusyResponses`

- **Found by:** a model developer, from leads that came from reading the code.
- **Symptom:** A model tester of the client library then showed the lost timeout on processes.
- **Cause:** `RequestRetrier` removed the request before the callback, which also ran inside `submit`. `TrackingListener` did not forward
  runs of BUSY.
- **Fix:** The next poll repeats the callback, `submit` makes none, and runs are forwarded.
- **Test:** `LaneTrackerTest.passesBusyRunsOnAndRepeatsATimeoutThatThrew`.
  Seen to fail without the fix.
- **Reproduction:** The script for `onTimeout` passes with the fix.
