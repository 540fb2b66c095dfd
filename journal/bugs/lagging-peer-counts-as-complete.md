# A lagging peer counted as a complete copy, and lost steps as pruned

- **Found by:** an independent model tester.
- **Symptom:** One replica missed 8.5 million steps. Two others lost their disks and voted again, and then the last two lost theirs. All five gave the steps up. `status` was healthy, `backup` succeeded, and `trades` called the steps pruned.
- **Cause:** "Complete" described only the log's start, so the second wiped replica skipped blocks that two peers had. A backfill then took four offers of snapshots for a prune, although no peer had pruned.
- **Fix:** A peer counts only if its log reaches the chosen snapshot. A backfill gives blocks up only if a peer with a complete log lacks them. Otherwise it [searches the archives](../archive-backfill.md), and the replica stays `backfilling`.
- **Cost:** Beside a lagging peer and a backfilling one, a wiped replica copies more before it votes. Steps that are really lost now need the operator's `--accept-lost-steps` before the next backup or prune.
- **Test:** `ArchiveBackfillScenarioTest.laggingPeerIsNoCopyOfTheBlocksThatItLacks`, `lostBlocksStayMissingUntilTheOperatorGivesThemUp` and `filesInOneArchiveRepairEveryReplica`. `damageToTheSameBlockOnEveryReplicaIsNoPrune` refuted the suspicion that such damage still ended like a prune.
