# A gateway that returned from a short cut had a later session's orders canceled

- **Found by:** an independent model tester.
- **Symptom:** The firm had moved to another gateway, without 7001. The first gateway reached the sequencer again before its feed, and the venue canceled the new order 3 s later.
- **Cause:** The cache still counted as current, so the gateway bound again with its old session's timeout.
- **Fix:** A rebind [keeps the registration](../bind-modes.md), and replaces no other client.
- **Cost:** See that note.
- **Test:** `CancelOnDisconnectTest.aGatewayThatReturnsBeforeItsFeedRegistersNoLaterSessionsOrders`, seen to fail before the fix.
