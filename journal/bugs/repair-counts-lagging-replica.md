# The sequencer ordered one of its three voters to discard its log

- **Finder:** an independent model tester of the core.
- **Effect:** With one replica stopped and one whose flush blocked, the repair of a third stopped finality for good.
- **Cause:** `RepairScheduler` counted a replica by its state, which stays `synced` however far it lags.
- **Fix:** Three other replicas must have voted for the block that was the last one an election timeout earlier. So must the damaged one, which would otherwise act on the request at some later time. A disk that hangs while the log is idle shows only at its next flush.
- **Test:** `ProgressTest.aRepairWaitsUntilItsReplicaAndThreeOthersVote`, seen to fail before the fix.
- **Reproduction:** Holds on real processes.
