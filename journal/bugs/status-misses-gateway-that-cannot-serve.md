# `status` is healthy while a gateway cannot serve

- **Found by:** an independent model tester.
- **Symptom:** A gateway's disk hangs, or it has no feed, or it rebuilds its cache, or its host is lost. `status` says `HEALTHY`.
- **Cause:** All threads share one cycle counter, no counter shows a cache that is behind, and another host's gateway is judged only by a connection to its port.
- **Fix:** Each gateway [reports its faults](../status.md#faults-that-only-a-gateway-can-see) on its links. The sequencers relay them, and which gateways they have lost.
- **Cost:** A sequencer's report has 40 more bytes.
- **Test:** `StatusEvaluatorTest.gatewayThatTheLeaderHasLostIsAProblem` was an expected failure, and now has the report as its input. `faultOfAGatewayIsNamedFromAnotherHost` has the other faults.
