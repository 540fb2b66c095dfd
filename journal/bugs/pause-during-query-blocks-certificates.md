# A pause during a query blocked later queries for three times as long

- **Found by:** an independent model tester.
- **Symptom:** With two replicas down, a third was paused for 15 s while it signed a vote. `certificate` then failed for 47 s.
- **Cause:** The throttle took a query's elapsed time for its work, without a limit.
- **Fix:** The pause is at most 1 s. The thread's CPU time would not have counted the disk's, which the throttle also protects.
- **Cost:** Queries that each take over 333 ms get more than a quarter of their thread.
- **Test:** `QueryQueueTest`, which failed before the fix.
