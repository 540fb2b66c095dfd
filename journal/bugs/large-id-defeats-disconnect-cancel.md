# After a very large binary id, the end of a FIX session canceled nothing

- **Found by:** an independent model tester.
- **Symptom:** A firm's binary client had used an id of 2^62. A FIX session with 7001=Y ended, and all orders stayed. The firm was not told.
- **Cause:** The gateway does not continue after an id near the end of the range, because its own ids would overflow. Its mass cancel was therefore a `duplicate_id`. It repeated only a cancel that was BUSY, and then ended the registration, so the venue did not cancel either.
- **Fix:** That cancel stays pending, so the gateway reports no liveness, and the venue cancels by itself after 3 s. That step needs no id. The gateway now also continues after every id below 2^63 - 2^50.
- **Cost:** Above that limit, the gateway repeats the rejected cancel once for each commit of those 3 s.
- **Test:** `CancelOnDisconnectTest.aSessionsEndCancelsTheOrdersAfterAnyIdOfAnotherProgram`
