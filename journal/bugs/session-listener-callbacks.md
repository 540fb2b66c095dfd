# A session lost a timeout whose callback threw, and hid `onBusyResponses`

- **Found by:** a model developer, from leads that came from reading the code.
- **Symptom:** Not seen on processes.
- **Cause:** `RequestRetrier` removed the request before the callback, which also ran inside `submit`. `TrackingListener` did not forward
  runs of BUSY.
- **Fix:** The next poll repeats the callback, `submit` makes none, and runs are forwarded.
- **Test:** `LaneTrackerTest.passesBusyRunsOnAndRepeatsATimeoutThatThrew`.
- **Reproduction:** There is no script.
