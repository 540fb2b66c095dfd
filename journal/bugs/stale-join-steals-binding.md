# A replica stayed synced but never voted again, after a join on an abandoned connection

- **Finder:** the simulator, in seed 1194 of `d7e6cd3`.
- **Effect:** A replica that was paused across an election and a reconnection got no block until the next epoch.
- **Cause:** It read the new connection's `Join` first, and then the old one's, which bound it to a connection that had closed.
- **Fix:** When a second connection joins the promised epoch, the replica closes the first. A sequencer that still uses it connects and joins again.
- **Test:** `StallTest.aReplicaThatReadsAnAbandonedConnectionLastVotesAgain`, seen to fail without the fix. Not shown on real processes.
