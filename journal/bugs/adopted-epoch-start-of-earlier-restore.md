# A replica reports an earlier restore's epoch start as final (open)

- **Finder:** the simulator, with seed 15136 of b5d03ea, as `FINAL_CHANGED`.
- **Case:** A backup is restored twice. The second restore's first election is interrupted, and one disk of the first returns, with only its final epoch start after the restored blocks.
  The next winner adopts that block and ends before any vote, and that replica's disk is then rolled back. A later epoch puts its own start at the same index.
- **Effect:** For that time one replica showed a block as final that this cluster never finalized. The block has no step. With the check suspended for that replica until it is synced, the seed passes, so it loses or changes no step.
  What a feed client that saw the epoch would report was not examined.
- **Cause:** The disk keeps the final position of the earlier restore, and equals one of this restore whose two other copies were lost.
- **State:** No fix was attempted. The check was left as it is, because an exemption needs an independent review.
- **Test:** `RestoreScenarioTest.epochStartOfAnEarlierRestoreIsNotFinalBeforeAQuorumHasIt` is expected to fail.
