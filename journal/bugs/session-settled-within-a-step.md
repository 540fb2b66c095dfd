# A trading session was settled between the events of one step

- **Found by:** an independent model tester of the clients, as a lead.
- **Symptom:** One order filled 48 resting orders of a session with an `openCapacity` of 16. `isSettled()` was true at a final position of 16 of them.
- **Cause:** A poll receives at most 256 events, or `openCapacity`. If their step is already final, it also ends them, so nothing is open while the others wait in the ring.
- **Fix:** `isSettled()` also needs all events through the client's final step. It is therefore false during a refill from the feed. The poll is unchanged.
- **Test:** `SessionReadinessTest.sessionIsNotSettledBetweenTheEventsOfAFinalStep`, on real processes. It failed before the fix.
