# `leaveReplica` in a callback delivered that record twice

- **Found by:** an independent model tester of the clients.
- **Symptom:** `onStep` got the steps 1, 2, 3, 3, 4.
- **Cause:** The decoder took every change of the request id for a new subscription, and did not advance its position. That also repeated `onFinality`, and lost an `onProgress` that then threw.
- **Fix:** A subscription has its own id. Two other calls were wrong in a callback. A nested `poll` of `FeedClient` or `DepthBook` now throws, as that of `LaneClient` does.
  `getCompleteStep` now includes the earlier steps of the message that is being delivered, so a subscription from there repeats none of them.
- **Test:** `FeedCallbackTest` and `DepthBookTest.nestedPollIsRefusedAndRepeatsNoLevel`. All but the test of `close` and `unsubscribe` failed before the fix. The symptom is gone on real processes.
