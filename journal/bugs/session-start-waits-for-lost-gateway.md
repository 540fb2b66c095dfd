# A session's start waited 10 s for a lost gateway

- **Found by:** an independent model tester.
- **Symptom:** A remote `TradingSession` was bound at the second gateway, but not ready.
- **Cause:** The query of the resting orders waited for the whole timeout at the first gateway.
- **Fix:** After 250 ms the query also asks the next gateway, and takes the first answer.
- **Cost:** A slow query is sent to several gateways.
- **Test:** `GatewayConnectorTest`. It fails without the fix.
