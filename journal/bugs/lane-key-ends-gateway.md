# One lane's missing or revoked key ended the whole gateway

- **Found by:** a model, by reading, and an independent model tester of the FIX gateway.
- **Symptom:** The firms of all other lanes lost their sessions, and the gateway exited at each start.
- **Cause:** The exception ended the lane thread.
- **Fix:** The lane closes its client and feed, logs its firms out, and reads its key file every second. With another key it catches up as after a start.
  `fix_lanes_without_feed` counts such lanes, and those that no replica serves.
- **Test:** `LaneAvailabilityTest.aRevokedOrMissingKeyStopsOnlyItsLaneUntilItIsReplaced`, which failed before the fix.
- **Reproduction:** It passes.
