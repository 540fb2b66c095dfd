# A snapshot of an earlier restore's first block made its replica exit at each start

- **Finder:** the simulator.
- **Effect:** The replica caught up, and exited with "final block 38 does not follow".
- **Cause:** Its disk was from an earlier restore of the same backup. A repair had cut the log, and the snapshot ended with that restore's epoch start. The check at the join compared steps, and that block has none.
- **Fix:** It compares blocks, so the replica is `conflicting`, as it is if its log has such a final block.
- **Test:** `DiskVoterStorageTest.snapshotOfAnotherRestoresEpochStartIsOutsideTheHistory`, which fails with the fix removed. Not shown on real processes.
- **Correction:** An independent model tester read that only the snapshot found at the start was compared. One that the running process has written is now compared too.
  The test's case without a restart failed before that.
