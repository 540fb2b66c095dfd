# After a change of the replicas' addresses, a gateway sent no reports, and `status` was healthy

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The gateway entered orders and answered none.
- **Cause:** It keeps the feed addresses of its start. The runbook restarted only replicas and sequencers, and `status` did not look at a gateway's feed.
- **Fix:** The runbook names the guards, the gateways and the firms' feed clients. On the gateway's host, `status` names it while a lane has no feed.
- **Test:** `StatusEvaluatorTest.gatewayWithoutAFeedIsNamed`, which fails with the evaluator's part of the fix removed.
