# A lane that returned from another gateway stopped the first one

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** It exited at each start as "an old copy", with all its lanes.
- **Cause:** It took the other gateway's markers for those of a later copy of its own store.
- **Fix:** The store records that it ran without the lane. At the return it accepts the earlier markers, and reports from that time only what concerns its
  own orders, with PossResend. Forgetting the lane would lose those fills after a mistake in the cluster file.
- **Test:** `LaneAvailabilityTest.aLaneReturnsFromAnotherGateway`, which failed before the fix.
- **Reproduction:** It passes.
