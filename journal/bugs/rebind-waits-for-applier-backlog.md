# A remote firm's bind waited for the appliers' backlog

- **Found by:** an independent model tester.
- **Symptom:** After the open, a firm that changed its gateway could neither trade nor cancel for 7-17 s. FIX orders waited as long, and `controls` timed out.
- **Cause:** A bind completes when a replica's feed has reached its fence, and nothing limited how far the appliers fell behind.
- **Fix:** Each vote reports its applier's progress, and [admission follows it](../applier-lag.md).
- **Cost:** With a gateway, the open is as fast as the appliers: 5M/s instead of 12-19M/s with five replicas on five CPUs.
- **The only gateway's restart** at first ended the pacing, so the next binds waited 5 s in the model of `ApplierLagTest`. The limits now hold for 60 s after the last subscription, which costs an open in that minute what a gateway costs.
  Pacing whenever the member list has a gateway would need no timeout, but would slow a venue whose gateways are not started.
- **What remains:** A gateway that starts in an open that has had none for a minute, or none since the sequencer became active, waits for the backlog.
- **Test:** `ApplierLagTest`, `ApplierReportTest` and `GatewayRecordFeedTest.theApplierReportsOnlyAGatewaysSubscription`. They replace a test that gave a bind a backlog and expected no wait, which only the rejected design could pass.
