# A submitted cancel waited behind an order that cancel on disconnect refused

- **Found by:** an independent model tester of the trading session, on 85dd046.
- **Symptom:** While one firm's registration was not final, another firm's cancels timed out without an offer, and their targets rested.
- **Cause:** `RequestRetrier` took the refusal of an order for that of every request, as it was before a registration could refuse one firm's orders.
- **Fix:** It passes an order that gets `DISCONNECTED`, and offers the cancel.
- **Test:** `RequestRetrierTest.cancelPassesAnOrderThatWaitsForItsFirmsRegistration`, which failed before the fix.
- **Reproduction:** The script passes with the fix.
