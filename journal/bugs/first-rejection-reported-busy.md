# A remote firm without an order got BUSY for a logged rejection

- **Found by:** an independent model tester.
- **Symptom:** A new firm's first request was malformed, and its gateway was killed before the response. The replay of the next bind lacked the [rejection](logged-rejection-reported-busy.md), so the client reported BUSY.
- **Cause:** A replay from a replica skipped the steps before the firm's first order, and such a rejection is no order.
- **Fix:** It skips them only for a `resumeStep` of 1, which proves that the client has never been bound, or if no replica or archive has them.
- **Cost:** A firm that has never traded and resumes from an old checkpoint now waits for the replay from there, and for an archive that is unavailable, as every other firm does. A field of Bind that says whether the client has unanswered requests would avoid that. It is the option for the next protocol version.
- **Test:** `ReplayFaultTest.rejectionBeforeTheFirstOrderOfAFirmIsNotBusy`, which failed before the fix. `firstBindReadsNoStepBeforeTheFirstOrder` and `lostStepsBeforeTheFirstOrderDoNotFailABind` cover the two skips.
- **Reproduction:** On real processes, the replay lacked the rejection before the fix, and had it with the fix or after one order.
