# `prune` succeeds although a replaced replica's archive lacks the earlier steps (open)

- **Found by:** an independent model tester.
- **Symptom:** A replaced replica had not yet copied its peers' archives. `prune` exited with 0, although the manual said that any one archive then has all steps. `status` showed `backfilling`, and `inspect` named the missing steps.
- **Cause:** A prune waits for the blocks that a replica's log lacks, but not for those that its archive lacks.
- **Options, not yet tried:** A refusal would block the prune that frees the space for that copy. The request that extends the archive could fail instead, after the move, so that `prune` exits with 1.
- **Test:** `LogArchiveTest.pruneReportsAnArchiveThatLacksUnfetchedBlocks` is expected to fail.
