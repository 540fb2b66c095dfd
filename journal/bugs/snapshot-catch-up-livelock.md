# Replicas that needed a snapshot never got one while a peer was silent

- **Finder:** an independent model tester of storage and recovery.
- **Effect:** Each election was won and then abandoned.
- **Cause:** The wait for the silent peer was as long as the timeout of the epoch, and each new epoch reset the count of failed peers.
- **Fix:** The count outlasts the pause between two epochs, and the [timeout of the epoch doubles](slow-flushes-prevent-election.md).
- **Test:** `ReplicaScenarioTest.restartedReplicasThatNeedASnapshotResumeWhileAPeerIsSilent`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
