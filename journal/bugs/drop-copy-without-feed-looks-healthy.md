# A drop copy at a cut-off gateway got Heartbeats, but no trades

- **Found by:** an independent model tester.
- **Symptom:** 60 s after a final trade, the drop copy lacked it, and still answered a TestRequest. Its engine had no reason to try another gateway.
- **Cause:** The feed client retries without an exception, and the session never asked for its state.
- **Fix:** The session sends a Logout 5 s after every replica has failed its feed in turn, unless one serves it meanwhile.
- **Cost:** A venue that has no sequencer for about 10 s ends its drop copies too. They continue with tag 7007, and lose nothing.
- **Test:** `DropCopySessionTest.aFeedThatEveryReplicaHasFailedEndsTheSession`.
