# Input that waited in an overloaded gateway counted as the client's silence

- **Found by:** an independent model tester, once: a polling firm with a timeout of 200 ms lost its orders while its overloaded gateway shared two CPUs with a starting one. The run was not repeated, so the causes are from reading.
- **Cause:** A gateway reported a poll only when it read the connection, and each connection waits for its turn among all flooding ones.
- **Fix:** A connection that waits with readable input counts as polling.
- **Cost:** One comparison for each waiting connection in a cycle. The cancel for a client that ends with unread input follows that input's turn, as before.
- **Test:** `BinarySimulationTest.inputThatWaitsForItsTurnCountsAsAPollInEachTenthOfTheTimeout` covers the session, but not the selector's call.
- **Related:** [Several pauses of the gateway](gateway-pauses-add-up.md) had the same effect.
