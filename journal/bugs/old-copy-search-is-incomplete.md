# Two copies from before the first Logon were served although the log had every marker

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs each.
- **Symptom:** After a reboot, the copy answered the cancel of a resting order with `unknown_order`. Either release 0.4.0 had written it, or the archives from before the first Logon were deleted.
- **Cause:** [The search for markers](old-copy-before-first-logon.md) needed a stored position, and ended at the first step that no replica had.
- **Fix:** An earlier release's store that has held no lane searches the last 2^24 steps, for a marker after its last start (0.4.0) or for any marker (earlier releases).
  After a missing step, a binary search reads back from the final step to the oldest that is served.
- **Cost:** By reading, each refused subscription takes 10 s while a replica is down, so such a first Logon can wait for minutes.
- **Test:** `GatewayRestartTest.theLogExposesAnEarlierReleasesCopyFromBeforeAnyLogon` and `aMarkerThatFollowsDeletedStepsExposesACopyFromBeforeAnyLogon`, which failed before the fix.
- **Reproduction:** Both pass.
