# Two copies from before the first Logon were served although the log had every marker

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs each.
- **Symptom:** After a reboot, the copy answered the cancel of a resting order with `unknown_order`. Either release 0.4.0 had written it, or the archives from before the first Logon were deleted.
- **Cause:** [The search for markers](old-copy-before-first-logon.md) needed a stored position, and ended at the first step that no replica had.
- **Fix:** An earlier release's store that has held no lane searches the last 2^24 steps, for a marker after its last start (0.4.0) or for any marker (earlier releases).
  After a missing step, a binary search reads back from the final step to the oldest that is served.
- **Cost:** While a replica is down, [a first Logon waits](search-blocks-logons.md).
- **Correction:** An independent model tester of the fix found that an unused store of 0.4.0 was refused for another gateway's markers on a lane that it had just been given. Beside another gateway, it now searches [only the lanes that it had](old-copy-serves-added-lane.md).
  `UnheldLanesTest.aStoreOfRelease4SearchesNoLaneThatItNeverHad` failed before that.
- **Test:** `GatewayRestartTest.theLogExposesAnEarlierReleasesCopyFromBeforeAnyLogon` and `aMarkerThatFollowsDeletedStepsExposesACopyFromBeforeAnyLogon`, which failed before the fix.
- **Reproduction:** Both pass.
