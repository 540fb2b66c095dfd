# A remote firm without an order got BUSY for a logged rejection (partly open)

- **Found by:** an independent model tester.
- **Symptom:** A new firm's first request was malformed, and its gateway was killed before the response. The replay of the next bind lacked the [rejection](logged-rejection-reported-busy.md), so the client reported BUSY.
- **Cause:** A replay from a replica skipped the steps before the firm's first order, and such a rejection is no order.
- **Fix:** It skips them only for a `resumeStep` of 1, which proves that the client has never been bound, or if they are pruned and the replicas cannot read them.
- **Cost:** A firm that has never traded and resumes from an old checkpoint now waits for the replay from there, as every other firm does. If those steps are gone and a replica is down, it waits once for the feed to give that replica up. A field of Bind that says whether the client has unanswered requests would avoid that. It is the option for the next protocol version.
- **Regression:** The first fix skipped only steps that all five replicas had refused. A second independent model tester showed that such a firm then could not bind while one replica was down.
- **Still open:** If the rejection's step is pruned before the client binds again, and its archive is unavailable, the request gets BUSY. Without that field, the gateway could only keep every such firm waiting.
- **Test:** `ReplayFaultTest.rejectionBeforeTheFirstOrderOfAFirmIsNotBusy`, which failed before the fix. `firstBindReadsNoStepBeforeTheFirstOrder` and `prunedStepsBeforeTheFirstOrderDoNotFailABind` cover the two skips. `prunedRejectionBeforeTheFirstOrderIsNotBusyDuringAnArchiveOutage` is expected to fail.
- **Reproduction:** On real processes, the replay lacked the rejection before the fix, and had it with the fix or after one order.
