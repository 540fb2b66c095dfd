# A reader was current on a replica that was cut off with its sequencer, or had just returned

- **Finder:** an independent model tester of [the fix for a cut-off replica](cut-off-replica-stays-current.md).
- **Effect:** With `election_timeout_ms = 10000`, `isCurrent()` was true 10.4 s behind the new sequencer. With any timeout, it was briefly true 12.9 s behind when a replica's link returned.
- **Cause:** Any heartbeat or join counted as a confirmation of the replica's own final step. A sequencer sends heartbeats for two election timeouts without a quorum.
- **Fix:** A heartbeat has its clock only if the epoch's start is final, and the receiver and two others were heard within 0.5 s. `FinalPositionMonitor` needs such a heartbeat, and after
  an interruption also the blocks that were announced by then. No message's layout changes, and elections count every heartbeat as before.
  **Cost:** After a failover, readers are current only from the first heartbeat after the epoch's start is final.
- **Test:** `ProgressTest.aReplicaThatIsCutOffWithItsSequencerConfirmsNoFeedPosition` and `aReturnedReplicaConfirmsNoFeedPositionBeforeItHasCaughtUp`. Both failed before the fix.
- **Reproduction:** On real processes, a current reader was at most 0.0 s and 0.08 s behind.
