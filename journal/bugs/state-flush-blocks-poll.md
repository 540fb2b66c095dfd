# A flush of the state file let cancel on disconnect remove a polling client's orders

**Found by** an independent model tester of the client library's fixes, on 94c4053.

**How it showed.** With a flush of 3 s, a handover made one `poll` take 3 s, and the order was canceled.

**Cause.** The fix in `sequence-numbers-reused-after-power-loss.md` flushes a named state file at each new epoch, and nothing published a heartbeat meanwhile.

**Fix.** The flush runs on another thread, while `poll` publishes heartbeats. That `poll` still waits for the disk, and starts one thread for each epoch.

**Test.** `BlockingCallsTest`, written with the fix, covers the heartbeats. Only the reproduction covers their use in `LaneClient`.

The reproduction passed on fdee6f3.
