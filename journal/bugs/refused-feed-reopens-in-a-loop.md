# A gateway reopened a refused feed in a busy loop

- **Found by:** an independent model tester, by reading. A simulated gateway then showed it.
- **Symptom:** If the replicas refuse its key, the gateway connects and logs a warning after each round trip: 500 times in one simulated second.
- **Cause:** `LogFollower` replaced its feed client at once, and the new one had no record of the failures.
- **Fix:** It opens at most one feed in 250 ms.
- **Cost:** A feed that fails within its first 250 ms is replaced that much later.
- **Test:** `IdleGatewayTest.aRefusedFeedIsNotReopenedInABusyLoop`, which failed before the fix.
