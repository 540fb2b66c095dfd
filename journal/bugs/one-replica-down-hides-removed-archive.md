# One unreachable replica hid that the steps were in no archive

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** A gateway refused logons without end, and named no cause.
- **Cause:** `FeedClient` threw only after five consecutive permanent errors, and a refused connection reset that count.
- **Fix:** `ReplicaFailures` keeps the error of each replica. The client also throws if a quorum has refused and the others have failed for
  10 s and two rounds, and names those too.
- **Test:** `FeedSubscriptionTest.prunedStepsFailAlsoWhileOneReplicaIsDown`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
