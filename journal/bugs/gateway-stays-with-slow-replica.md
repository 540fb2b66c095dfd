# A gateway stays with a slow replica

- **Found by:** an independent model tester, on a sleeping cluster with four CPUs and 700,000 requests/s on the lanes.
- **Symptom:** The replica that a gateway read ran for 2 ms after each pause of 40 ms. FIX orders waited up to 9 s, while the lanes traded as before. The same fault on another replica delayed them by at most 0.4 s.
- **Cause:** `FeedStallDetector` restarts its timeout at any progress, and a backlog permits only one change. [Admission](../applier-lag.md) does not bound this lag, because it leaves a third of the median speed, and omits steps that the replica has not flushed.
- **Fix:** None, and none was tried. The gateway could compare its replica's applied step with that of the others. It must not leave a replica for a replay that would start again elsewhere.
- **Test:** `FeedStallDetectorTest.aReplicaThatStaysBehindIsLeft`, which is expected to fail.
