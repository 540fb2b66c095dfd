# `status` said UNAVAILABLE while network firms traded

- **Found by:** an independent model tester, in 2 of 2 runs.
- **Symptom:** With the lead pinned, one lane client sent on the standby's host. `status` exited with 3, although each FIX order became final.
- **Cause:** A report counts no network lane as a sender, because remote firms must not move the lead. `status` took a leader without a sender for one that serves nobody.
- **Fix:** The report has a separate flag for a recent request of a network lane.
- **Rejected:** A link to a gateway, or a recent step, as the evidence. Neither shows that a firm sends.
- **Cost:** One byte in each report.
- **Test:** `StatusEvaluatorTest.namesTheClientsThatNoSequencerServes` and `ClientMonitorTest.aRequestOfANetworkLaneIsReportedApartForFourSettleTimes`.
