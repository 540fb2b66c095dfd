# A remote firm's bind waited for the appliers' backlog

- **Found by:** an independent model tester.
- **Symptom:** After the open, a firm that changed its gateway could neither trade nor cancel for 7-17 s. FIX orders waited as long, and `controls` timed out.
- **Cause:** A bind completes when a replica's feed has reached its fence, and nothing limited how far the appliers fell behind.
- **Fix:** Each vote reports its applier's progress, and [admission follows it](../applier-lag.md).
- **Cost:** With a gateway, the open is as fast as the appliers: 5M/s instead of 12-19M/s with five replicas on five CPUs.
- **What remains:** While the only gateway restarts, nothing but the limit of 84M steps applies, and the first binds wait for that backlog. `ApplierLagTest.aBindAfterTheRestartOfTheOnlyGatewayWaitsForNoBacklog` shows it in a model, and is expected to fail.
- **Test:** `ApplierLagTest`, `ApplierReportTest` and `GatewayRecordFeedTest.theApplierReportsOnlyAGatewaysSubscription`. They replace a test that gave a bind a backlog and expected no wait, which only the rejected design could pass.
