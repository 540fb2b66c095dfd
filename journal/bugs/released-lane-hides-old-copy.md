# An old copy was taken for a store whose lane returns, and a fill was never reported

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** A copy from a time in which the gateway ran without its only used lane was restored after a reboot. The gateway served from it.
- **Cause:** The fix for [returning lanes](returned-lane-stops-gateway.md) accepts all markers since the release, and a marker does not name its store.
- **Fix:** A store that cannot prove to be the latest forgets the release, and so exits at such a marker. Cost: a real return at the first start after a reboot
  needs one more start without the lane. That start would also hide an old copy.
- **Test:** `LaneAvailabilityTest.aLaneReturnsFromAnotherGateway`. Its new part fails with the fix removed.
- **Reproduction:** It passes.
