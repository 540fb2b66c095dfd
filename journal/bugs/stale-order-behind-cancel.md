# An order behind a waiting cancel was applied after its deadline

- **Found by:** an independent model tester.
- **Symptom:** After a loss of the quorum, an order entered the book 7 s after it was sent.
- **Cause:** `RequestScheduler` stopped expiring at the first request that was not due. Deadlines are not in the queue's order: a cancel has a later one, and a resent order an earlier one.
- **Fix:** It expires every request that is due before each offer.
- **Cost:** The queue is scanned only once its earliest deadline has passed.
- **Test:** `RequestSchedulerTest.anOrderExpiresBehindACancelAndBehindAYoungerOrder`. It failed before the fix.
