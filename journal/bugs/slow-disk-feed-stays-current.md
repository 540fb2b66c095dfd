# A feed reader stayed on a replica with a slow disk, and called its old state current

- **Found by:** an independent model tester of the gateway's feed, by reading.
- **Symptom:** While a replica's flushes took seconds, but less than ten election timeouts, its readers were that far behind, and `isCurrent()` was true.
- **Cause:** FINALITY announces only flushed steps. The replica ended its subscriptions only after a lag of ten election timeouts, which is 0.5 s by default, but grows with that setting.
- **Fix:** `LagMonitor` limits that time to 0.5 s. Readers of every release then move.
- **Earlier attempt:** A second monitor that cleared FINALITY's option. It was dropped when `ReplicaScenarioTest.snapshotInstallSurvivesAKillAPowerLossOrAFullDisk` ended in NO_PROGRESS, which a trace
  later showed to be that test's own time limit on a longer log. It would not have moved a reader that gets records each second.
- **Test:** `LagMonitorTest`, which failed before the fix, and `FeedSubscriptionTest` for the move. They replace an expected failure whose scripted voter bypassed the monitor.
- **Reproduction:** With flushes of 3 s and an election timeout of 2 s, a current reader was up to 8.0 s behind before the fix, and 0.5 s after it.
- **Correction:** With that limit, an interval of over 0.5 s between two updates counted as a lag, as on an idle replica with an election timeout above 5 s. Reading found it.
  A replica now lags only once it was seen without an overdue block.
