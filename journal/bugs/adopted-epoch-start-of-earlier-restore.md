# A replica reported an earlier restore's epoch start as final

- **Finder:** the simulator, with seed 15136 of b5d03ea, as `FINAL_CHANGED`.
- **Case:** A backup is restored twice. The second restore's first election is interrupted, and one disk of the first returns, with only its final epoch start after the restored blocks.
  The next winner adopts that block and ends before any vote, and that replica's disk is then rolled back. A later epoch puts its own start at the same index.
- **Effect:** That replica's feed announced the epoch, and so an incarnation, which one rollback could replace. No step was affected.
- **Cause:** A start took the stored final position for one of this cluster.
- **Fix:** `BlockLog.loadFinalBlockIndex` withholds the blocks of an incarnation without steps from readers, until a sequencer reports them as final. That also holds for a peer's snapshot.
  They are still never truncated, and elections see the same values as before.
  **Cost:** After a restart, such a replica announces its incarnation only with the sequencer's next final position.
- **Later:** The election still adopted the block, which [affected `key confirm`](second-restore-inherits-key-confirm.md). The [restore id](../restore-id.md) has ended that.
- **Test:** `RestoreScenarioTest.epochStartOfAnEarlierRestoreIsNotFinalBeforeAQuorumHasIt` and `FeedReaderTest.restartedReplicaAnnouncesAnIncarnationWithoutStepsOnlyAfterItsSequencer`. Both failed before the fix, and the seed passes. The first has since become `epochStartOfAnEarlierRestoreNeverBecomesFinal`.
- **Reproduction:** On real processes, with the writes of the other four logs blocked, `key confirm` confirmed the incarnation that only one disk had. It now waits for a quorum.
