# A damaged oldest snapshot blocked the backup, and a damaged only one cost the vote

- **Found by:** an independent model tester. The second case was found by reading.
- **Symptom:** `backup` failed on that replica, also after a restart. Two replicas without any intact snapshot started as empty, so no election followed a power loss.
- **Cause:** A start verified only the snapshots from the newest intact one on. A pruned log without a snapshot was discarded at once, although elections need only its blocks.
- **Fix:** `SnapshotVerifier` reads the older snapshots after a start, one in 100 ms, and deletes a damaged one. A lost snapshot at the start of a pruned log counts as damage to final blocks:
  the replica votes until the sequencer schedules its repair.
- **Read errors:** An independent model tester showed that an I/O error in that pass ended the replica after each start. It now counts as damage (`DamageTest.unreadableSnapshotThatNoReplayNeedsIsDeleted`).
- **Rejected:** Deleting that snapshot too would leave the log's first steps without results once the archive is moved. Verifying all snapshots before the vote would delay each start.
- **Cost:** Each start reads every snapshot once. The repair fetches the whole log, as for a damaged first block.
- **Test:** `LogArchiveTest.startRepairsTheOldestSnapshotOfAPrunedLog` and `GroupDamageTest.damageToTheOnlySnapshotOfAPrunedLogKeepsTheVote` were expected failures.
  `ArchiveBackfillScenarioTest.twoReplicasWithDamagedSnapshotsOfAPrunedLogVoteAfterAPowerLoss` runs the repair.
