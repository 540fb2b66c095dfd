# A Logon at a gateway with a stale cache dropped the cancel on disconnect

- **Found by:** an independent model tester.
- **Symptom:** A session with 7001=Y lost its gateway, and logged on at one whose feed had just stalled. Its order stayed for ever.
- **Cause:** The first bind logged the cached timeout of 0. The gateway then took that step for another program's.
- **Fix:** The first bind [keeps the registration](../bind-modes.md).
- **Cost:** See that note.
- **Test:** `CancelOnDisconnectTest.aLogonAtAGatewayWithAStaleCacheCancelsTheLostSessionsOrders`, seen to fail before the fix.
