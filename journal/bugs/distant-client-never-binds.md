# A client with a round trip of 40 ms never bound

- **Found by:** an independent model tester.
- **Symptom:** With two gateways it changed between them for ever, and refused every order.
- **Cause:** It left a gateway after two finality bounds of silence, whatever the round trip.
- **Fix:** The limit includes the shorter of the last two round trips from a Bind to its challenge. Heartbeats cannot be measured, because a gateway answers one with any message. A first attempt ignored a single sample, and a client at 24 ms then lost its first bind.
- **Cost:** A failover takes one round trip longer. A distant client abandons its first two binds at each gateway.
- **Test:** `DistantClientTest`. It fails without the fix.
