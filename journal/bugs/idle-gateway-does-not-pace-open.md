# A gateway without a session did not limit the appliers' lag

- **Found by:** an independent model tester.
- **Symptom:** After 6 s of the open, the first FIX Logon of a venue waited 6-10 s.
- **Cause:** [Admission](../applier-lag.md) follows the replica to which a gateway subscribes. A gateway did so only with FIX state or binary clients, and before that it needed a query, which waits for the appliers.
- **Fix:** From its start, a gateway's `LogFollower` subscribes at least to finality, which needs no query and makes the replica write no records. That feed also leaves a replica that lags.
- **Rejected:** To take any connection of a gateway for a subscription. The gateway asks every replica for its status, so each slow one would slow the venue.
- **Cost:** On a venue whose gateway is unused, the open is as fast as the appliers.
- **Test:** `IdleGatewayTest`.
