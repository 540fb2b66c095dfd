# A resume point could pass the end of an epoch whose revocations were still due

- **Found by:** an independent model tester.
- **Symptom:** A failover revoked 900 results. The program stored its resume point after three polls, and lost its state file. The default `onStepsRevoked` did not throw, so 132 results had no outcome.
- **Cause:** The point was the lowest step of an open result. A revoked result's step can be above the first step of the next epoch, and the default throws only for an epoch that ended at or after the point.
- **Fix:** While a result is open, the point stays at or before the end of that result's epoch.
- **Cost:** None in `poll`. `getResumePoint` reads the epoch history once more.
- **Test:** `ResumeCallbackTest.resumePointStaysBeforeTheEndOfAnEpochUntilItsRevocationsAreDelivered`
