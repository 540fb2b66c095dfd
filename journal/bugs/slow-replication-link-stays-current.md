# A reader was current on a replica whose replication link was slow

- **Finder:** an independent model tester of the feed.
- **Effect:** A `DepthBook` was 12.6 s behind with `isCurrent()` true, in 4 of 4 runs.
- **Cause:** `LagMonitor` read the final position from the same delayed stream. The replica received heartbeats, and flushed each block that it knew of in time.
- **Fix:** A status carries the replica's monotonic clock. Each heartbeat returns that value, plus the time for which the sequencer held it, so the replica measures the round trip.
  Above the lag timeout it ends its subscriptions, and readers of every release move. Elections and votes do not use the value.
- **Cost:** The replication messages are version 7, with 8 more bytes in each status and heartbeat. While the round trip to all five replicas exceeds 0.5 s [and the finality bound](no-feed-within-finality-bound.md), no replica serves a subscription.
- **Rejected:** The sequencer's clock in its reports needs no new field, but shows only a growth of the delay, and a suspension of its host would look like a lasting one.
  A sequencer that closes the connection or stops its heartbeats is heard just as late.
- **Test:** `DelayedLinkTest` of the consensus module, which failed before the fix.
- **Reproduction:** On real processes, with a delay to one replica that grew by 0.3 s each second, a current `DepthBook` was 4.2 s behind after 18 s. With the fix it was at most 0.5 s behind, and moved.
- **Correction:** An independent model tester of the fix paused the sequencer for 8 s with an election timeout of 60 s. A status that had waited in its socket then ended all feeds for 18 s.
  Statuses and heartbeats are now sent at least every 100 ms. `ProgressTest.aLagThatAPauseCausesEndsWithThePauseAlthoughTheElectionTimeoutIsAMinute` failed before that.
