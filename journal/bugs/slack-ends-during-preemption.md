# A preempted round applied a request after its slack

- **Found by:** the reproduction of [the dropped slack](slack-above-2ms-ignored.md), on 0a17f88 and an overloaded host.
- **Symptom:** 1 of 22,071 orders with a slack of 2.2 ms had a step time 8.9 ms after it was sent. The script takes that time before `offer`, so a preempted sender would look the same.
- **Cause:** A round compares each slack with the clock reading that precedes the lanes. If it is preempted after that reading, the next one shows it, but only [corrected the step times](step-time-precedes-its-request.md).
- **Fix:** If an admitted request's slack has ended at that second reading, the round admits its requests again. A preemption while the steps are applied can still delay the commit, within the venue's bound.
- **Rejected:** Ending the round at the expired request would let one firm's slack shed other firms' requests.
- **Cost:** One store in each round, and two comparisons for a request with a slack. [Five pairs](../cost-of-correctness.md) had a median of 6.8M/s, against 6.9M/s for 0.4.0.
- **Test:** `RoundEngineTest.onlyARequestWhoseSlackEndsDuringAPreemptionIsBusy`, which fails without the fix. The reproduction passed with it, which proves little at that rate.
