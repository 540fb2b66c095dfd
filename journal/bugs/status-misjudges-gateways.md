# `status` called dead gateways healthy, and an idle one degraded

- **Symptoms:** It said `HEALTHY` while every gateway was blocked, or dead on another host. After a gateway restarted on a host that did not lead, it said `DEGRADED` for ever, so the rolling restart's loop hung.
- **Causes:** A gateway counted as running if its process existed, and a remote one was probed only on the wildcard address. An idle gateway's heartbeats made its lanes count as clients that no sequencer serves.
- **Fix:** A local gateway must advance `gateway_cycles_total`, which also stops during a hung commit. A remote one must close a connection whose input has ended; a connect alone succeeds for a paused process too. A gateway's lanes count as unserved only while they send.
- **Later:** A gateway whose session thread alone is blocked passed both checks, and now [reports that itself](status-misses-gateway-that-cannot-serve.md).
- **Tests:** `GatewayProbeTest`, `StatusEvaluatorTest.gatewayOnAHostThatDoesNotLeadCountsOnlyWhileItSends`.
