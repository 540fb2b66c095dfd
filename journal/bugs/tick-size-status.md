# A change of `tick_size` changed the prices of completed orders

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** A status report had a Price and an AvgPx that were 100 times too low.
- **Cause:** Orders are stored in ticks, and were formatted with the current size.
- **Fix:** `TickSizes` stores each earlier size of a firm with the OrderID at which it ended. A change that an earlier release made is not known.
- **Test:** `OrderIdentityTest.aCompletedOrderKeepsItsTickSize`. It fails with the fix taken out.
- **Reproduction:** It passes.
