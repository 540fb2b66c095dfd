# Open: a feed reader stays on a replica with a slow disk, and calls its old state current

- **Found by:** an independent model tester of the gateway's feed, by reading.
- **Symptom:** While a replica's flushes take seconds, but less than ten election timeouts, its readers are that far behind, and `isCurrent()` is true.
- **Cause:** FINALITY announces only flushed steps, and says that the replica follows a sequencer.
- **Attempt:** FINALITY had option 0 while a final block took over five heartbeats to flush, which moved the readers. With it, `ReplicaScenarioTest.snapshotInstallSurvivesAKillAPowerLossOrAFullDisk`
  ended in NO_PROGRESS on two different commits: a synced replica did not catch up. The cause was not found, so the change was not kept.
- **Test:** `FeedReaderTest.isNotCurrentOnAReplicaThatHasLongNotFlushedAFinalStep`, expected to fail.
