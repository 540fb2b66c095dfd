# The warm-up of the ingress answered no request

- **Found by:** `IngressWarmUpTest`, before the change that caused it was released.
- **Symptom:** The warm-up could end without a response, so a standby would have served its first sessions with interpreted code.
- **Cause:** A bind now waits for the gateway's first report, which has its reservations. That follows after 100 ms of real time, and the warm-up counts cycles.
- **Fix:** The clock of the warm-up's gateway skips that interval in the tenth cycle.
- **Cost:** None.
- **Test:** `IngressWarmUpTest.reachesTheCodeThatAnswersRequests`, which failed before the fix, and now requires 10,000 responses instead of one.
