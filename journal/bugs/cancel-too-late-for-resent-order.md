# A cancel got `too_late` with the state of a live order

- **Found by:** an independent model tester of the FIX gateway, by reading.
- **Symptom:** An order got `busy` while its cancel was pending, and the firm sent it again under the same ClOrdID. The rejection said that this order does not rest.
- **Cause:** The rejection looked its order up by ClOrdID.
- **Fix:** If that finds an open order, the cancel gets `busy`, so the firm sends it again.
- **Test:** `OrderIdentityTest.aCancelOfABusyOrderIsNotTooLateForItsRepetition`, which failed before the fix.
- **Reproduction:** There is none.
