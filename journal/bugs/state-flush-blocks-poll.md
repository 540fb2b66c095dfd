# A flush of the state file blocked `poll`, and let cancel on disconnect remove a polling client's orders

**Found by** an independent model tester of the client library's fixes, on 94c4053.

**How it showed.** With a flush of 3 s, a handover made one `poll` take 3 s, and the order was canceled.

**Cause.** The fix in `sequence-numbers-reused-after-power-loss.md` flushes a named state file at each new epoch, and did so on the polling thread.

**Fix.** `StateFlusher` runs the flush on another thread, and `poll` goes on. Only the new epoch's events wait for it, because their sequence numbers depend on the file's epoch, and so do the
outcomes behind them, which get their delay notices. A first fix published heartbeats, but still kept `poll` waiting. Deriving the numbers from the epoch would need no flush, but makes them skip at each failover.

**Cost.** One thread for each epoch, and one comparison in a `poll` that has input.

**Test.** `StateFlushTest`, which fails if the events do not wait, or `open` publishes no heartbeat. The reproduction passes.
