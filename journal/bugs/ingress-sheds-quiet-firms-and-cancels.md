# The ingress shed quiet firms and cancels like the flood

- **Found by:** an independent model tester.
- **Symptom:** Beside 284 flooding remote firms, a quiet one got BUSY for 25-57% of its requests.
- **Cause:** All firms took turns of 32 requests in one queue, and a pass over them outlasted the default slack. A cancel had the slack of an order, and a turn ended at the first expired request.
- **Fix:** Firms with at most eight waiting requests get the first half of each batch. A cancel's default slack is four times an order's, as that of a FIX cancel already was, and a turn skips the expired requests between cancels.
- **Rejected:** To answer BUSY for the orders before a cancel as soon as a firm loses requests. One cancel at the end of a long queue would discard work that the round had time for.
- **Cost:** In an overload, the BUSY of an order can wait for an earlier cancel, for up to a finality bound.
- **Test:** `FloodSchedulingTest`. `PenaltySchedulingTest.cancelPassesAnExpiredOrderBehindAWaitingOne` shows that a penalty never had this problem.
