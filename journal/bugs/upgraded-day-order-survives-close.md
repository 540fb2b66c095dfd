# A replacement of an order of release 0.2.0 did not decide its expiry

- **Found by:** an independent model tester of the FIX gateway. The two races were found by reading.
- **Symptom:** An order that was replaced with TimeInForce 1 and, after a close, with 0 outlived the next close. One with 1 expired if a close came just after its
  Replaced report, or was read just before it.
- **Cause:** The gateway handled one close only, cleared the day flag after the report, and canceled orders whose replacement was pending.
- **Fix:** TimeInForce 1 is final, as for other orders. The flag is cleared before the replacement, and set again if that is rejected. The gateway's cancels
  wait for a pending replacement.
- **Test:** `StoreTest.theDayFlagOfAnOrderOfVersion1FollowsItsTimeInForce` and `aCloseAwaitsThePendingReplacementOfAnOrderOfVersion1`. They failed before the fix.
- **Reproduction:** The second replacement is rejected.
