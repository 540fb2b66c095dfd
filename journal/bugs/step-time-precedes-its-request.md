# A step's time could precede its request

- **Found by:** independent model testers with a history checker, with sleeping threads on a contended host. One run with partitions had 51 reports; its records were not kept.
- **Symptom:** In a new run, a step's time was 2.3 ms before its request was offered. Its round was followed by a gap of 11 ms, and the times before and after it were right. No sequencer had logged a wrong clock.
- **Cause:** A round reads the clock before the lanes. If it is preempted in between, it also takes the requests that arrive meanwhile, and can still commit within its bound. The partitions played no part.
  One such round takes whole batches, which would explain the 51.
- **Fix:** If staging took over 5 µs, the steps get the reading that follows it. So a time is at most that much early.
- **Rejected:** A second reading in every round would cost time under the 5 µs bound, and change the schedule of every simulator seed.
- **Cost:** One comparison in each round.
- **Test:** `RoundEngineTest.stepTimeDoesNotPrecedeARequestThatArrivedDuringAPreemption`, which failed before the fix.
- **Reproduction:** It showed in one of ten recorded runs, so the two that passed with the fix prove little.
