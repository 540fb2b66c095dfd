# Input that waited in an overloaded gateway counted as the client's silence

- **Found by:** an independent model tester, once: a polling firm with a timeout of 200 ms lost its orders while its overloaded gateway shared two CPUs with a starting one. The run was not repeated, so the causes are from reading.
- **Cause:** A gateway reported a poll only when it read the connection, and each connection waits for its turn among all flooding ones.
- **Fix:** A connection that waits with readable input counts as polling.
- **Cost:** One comparison for each waiting connection in a cycle. The cancel for a client that ends with unread input follows that input's turn, as before.
- **Still open:** A message that has waited in a paused gateway counts from the start of that pause, because its client [may have ended](resumed-gateway-delays-cancel.md) then. If the gateway pauses again before a further message arrives, the pauses add up.
  Only a time in each message could tell the two cases apart. A request has none, and a heartbeat between requests is also the probe by which a client leaves a slow gateway.
- **Test:** `BinarySimulationTest.inputThatWaitsForItsTurnCountsAsAPollInEachTenthOfTheTimeout` covers the session, but not the selector's call. `NetworkRegistrationTest` has the two pauses as an expected failure.
