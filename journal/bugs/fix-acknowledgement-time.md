# Reports without events had the gateway's time

- **Found by:** an independent model tester of release 0.4.0.
- **Symptom:** With the host's clock 30 s ahead of the replicas', TransactTime was 30 s after the step. Another tester found that such a result could
  overtake a lagging feed, and so hide an operator's cancel for good.
- **Cause:** A result without events was reported from the lane, ahead of the feed, which alone has the step's time.
- **Fix:** Every result comes from the feed. An estimate from earlier steps would be wrong after a jump, and would give a repeated report another
  ExecID. Cost: an acknowledgment waits for the feed, which [measured](../fix-reports.md) 1.6-2.3 ms before, and for up to 1 s if its replica hangs.
- **Test:** `FixOrderTest.everyReportOfAStepHasItsTime`. It fails if an acceptance has the gateway's time.
- **Reproduction:** It passes.
