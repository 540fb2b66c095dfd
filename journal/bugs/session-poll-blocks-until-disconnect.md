# A lagging replica blocked `TradingSession.poll` for 10 s

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** Cancel on disconnect removed a running client's orders.
- **Cause:** The query of the orders ran on the polling thread, and went to a replica whose applier was behind.
- **Fix:** It runs on another thread. `FeedQueries` asks the furthest applier first, and adds the next replica after 2% of the timeout.
- **Test:** `FeedQueriesTest.neitherWaitsForAStalledApplierNorAcceptsAStaleReplicaInstead`,
  `LaneTrackerTest.loadsTheOrdersWhileFillsAreOpenAndNeverWaitsForTheQuery`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
