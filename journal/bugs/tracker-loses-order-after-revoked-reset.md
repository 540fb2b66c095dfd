# A tracker lost an order after a revoked id reset

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** The settled tracker had no order, and the book had one.
- **Cause:** A new order with the same id replaced the old entry, whose cancel was then revoked.
- **Fix:** Orders of one id form a chain. A revoked order passes its changes to its predecessor, because a response of the next epoch can
  precede the revocation. Putting the old entry back would miss that, and would revive an order whose cancel event was late.
- **Test:** `LaneTrackerTest.restoresAnOrderWhoseIdWasReusedAfterARevokedReset` and `keepsOnlyTheNewOrderAfterAFinalReset`.
  The first was seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
