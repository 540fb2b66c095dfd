# Feed handshakes blocked the gateway's lane thread

- **Found by:** an independent model tester of the fixes to the client library.
- **Symptom:** With two replicas paused, a stop of 1.2 s stalled 49 lanes for 10 s, and cancel on disconnect removed a live order.
- **Cause:** The first fix for rare polls made `poll` wait up to 1 s for a connection. Feeds that share a thread waited in turn.
- **Fix:** A client from `FeedClient.create` runs that wait on a thread of its own, and `poll` returns at once.
- **Test:** `FeedClientTest.pollAfterAPauseLeavesTheWaitForASilentReplicaToAnotherThread`. It fails if the wait runs inside `poll`.
- **Reproduction:** The script passes with the fix.
