# After a restore, a former replica answered a query

- **Found by:** an independent model tester.
- **Symptom:** `orders` printed the book of the abandoned history.
- **Cause:** A query took the highest final step of any synced status.
- **Fix:** `ReplicaQuorum` omits a replaced replica, and each one of another generation than most have.
- **Cost:** None.
- **Test:** `FeedQueriesTest.replicaThatMissedARestoreAnswersNoQuery`.
