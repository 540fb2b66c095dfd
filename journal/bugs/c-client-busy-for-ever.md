# After a client with cancel on disconnect had gone, a C client of that firm got only BUSY

**Found by** an independent model tester of the fix in `order-after-disconnect-cancel-stays.md`, which caused it.

**How it showed.** A Java client registered a firm and closed. After the cancel, every order of `examples/c-client` for that firm was BUSY.

**Cause.** The first client's bits stayed in the session record, which the C client does not write. The round therefore took its orders for those of a stalled client whose registration had ended.

**Fix.** The two cannot be told apart from the venue's side, so each side now covers one period. The round checks the registration until the timeout has passed without a heartbeat.
From then on the library refuses the firm's orders, until it has polled and a new request is confirmed, and `publishNow` gives no later timestamp to an order that was staged before. `close` also clears its bits unless a request is unanswered.
Asking for the holder of the lane's lock was rejected: process ids differ between namespaces.

**Cost.** One comparison of times in `stage` for a client with a registration. A client of release 0.4.0 that stalls for its timeout and then sends before it polls is unprotected, as it was in that release.

**Test.** `LaneClientTest.recordOfACrashedClientDoesNotBlockOneThatLeavesItAlone`, `stalledClientSendsNoOrderUntilItIsRegisteredAgain` and `orderThatWasStagedBeforeAStallIsBusy`
fail with the fix removed. The reproduction passes on 1f4c7d6.
