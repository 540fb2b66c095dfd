# The restart of an idle gateway took the lead from the only trading client

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** A client on the leading host got BUSY for 9 s, until the lead returned.
- **Cause:** Each lane's client repeated its recovery's probe while another host led, and so counted as a sender.
- **Fix:** If the cluster has another host, a lane's client only publishes heartbeats until the lane has a request or a registration, or its feed shows that
  this host leads. Cost: the first request after such a restart gets `busy` until the lead has moved, as it does without a restart.
- **Test:** `GatewayRestartTest.aRestartAwayFromTheLeaderSendsNothingUntilAFirmDoes`, which failed before the fix.
- **Reproduction:** It passes.
