# A trading session was ready while its orders were refused

- **Found by:** an independent model tester of the clients, as a lead.
- **Symptom:** `isReady()` was true while a registration for cancel on disconnect was pending, as it is after a stall, or the client had no free slot. An order was then queued, and could be stale when it was sent.
- **Cause:** It checked the connection and the retrier, but not these refusals of `offer`.
- **Fix:** It is false while the registration of any of the session's firms is pending or has timed out, or no slot is free. `submit` still takes requests meanwhile.
- **Test:** `SessionReadinessTest.stalledSessionIsNotReadyUntilItIsRegisteredAgain` and `sessionWithoutAFreeSlotIsNotReady`, on real processes. Both failed before the fix.
