# `status` is healthy while a gateway cannot serve (open)

- **Found by:** an independent model tester.
- **Symptom:** A gateway's disk hangs, or it has no feed, or it rebuilds its cache, or its host is lost. `status` says `HEALTHY`.
- **Cause, from reading:** All threads share one cycle counter, no counter shows a cache that is behind, and another host's gateway is judged only by a connection to its port.
- **Option, not yet tried:** Let each gateway report the progress of each thread over its ingress link, and relay that to every host.
- **Test:** `StatusEvaluatorTest.gatewayThatTheLeaderHasLostIsAProblem` is expected to fail.
