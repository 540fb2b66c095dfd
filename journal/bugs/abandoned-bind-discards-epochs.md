# A remote client reported a restore that had not happened

- **Found by:** `bench --via binary --gateways 2`, at a cold start.
- **Symptom:** `HistoryDivergedException`, with the last common step 0.
- **Cause:** A gateway sent each epoch once for a connection. A client that leaves a slow gateway keeps the connection, and discards the messages of the abandoned bind. When it returned, it got steps without their epochs.
  A partial replay through another gateway could shorten the client's history in the same way.
- **Why the simulation missed it:** It paused whole processes. The fault needs messages that were sent and not yet received.
- **Fix:** Each bind sends all epochs, at 28 bytes for each.
- **Test:** `BinarySimulationTest.aBindGetsTheEpochsThatAnAbandonedOneHasDiscarded` delays the client's input at each of the first 30 ticks.
