# One flipped bit in an old block on each of three replicas stopped the venue

- **Finder:** an independent model tester of the known issues.
- **Effect:** Each block had four intact copies, but three replicas started as empty.
- **Cause:** Recovery cut each log at its first defect, although its promise and its end were intact.
- **Fix:** A replica whose damage is confined to final blocks keeps its log and its vote, as it does with damage that nobody has read yet. The active sequencer asks one replica at a time to discard and fetch the blocks, while four are synced. Until then that replica's feed can be unavailable, and it refuses `prune`.
  Damage to a block that is not recorded as final, or a gap that no snapshot covers, still makes a replica empty at once.
- **Test:** `ReplicaScenarioTest.damageToDifferentFinalBlocksOfAllReplicasIsRepairedAfterAPowerLoss` and `DamageTest.damageToFinalBlocksKeepsTheLogsEndUntilTheRepair`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
