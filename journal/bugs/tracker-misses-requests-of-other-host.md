# A session missed a request that another host applied for its firm

- **Found by:** an independent model tester of the client library.
- **Symptom:** After `novara order` had replaced an order on the other host, the settled tracker held the old one, and handed out a used id.
- **Cause:** A request without events reached the client only as a step of the feed, which was ignored outside a recovery.
- **Fix:** `ForeignRequestFinder` passes each refilled request that is none of the client's open results to the tracker. Listeners get no
  callback for it.
- **Test:** `LaneTrackerTest.followsTheRequestsOfAnotherProgramOnAnotherHost`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
