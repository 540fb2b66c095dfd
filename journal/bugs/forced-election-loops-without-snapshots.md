# A forced election looped if no pruned log had an intact snapshot

- **Found by:** an independent model tester, by reading. It was then shown on real processes.
- **Symptom:** The sequencer asked for `--keep-through-step 0`. With that option, it neither served nor exited.
- **Cause:** It asked the replicas to give up block 1. A replica took a pruned block for a readable one, and did nothing.
- **Fix:** If the lost block is the first, no log would remain, so the sequencer exits and names the restore. It changes no directory. For a later block, which a lagging replica's log leads to, a replica whose log starts after it and that has no intact snapshot moves that log to its archive.
- **Cost:** None.
- **Test:** `ForcedElectionTest.refusesToGiveUpTheFirstBlock` and `DamageTest.abandoningABlockBeforeAPrunedLogDiscardsItOnlyWithoutAnIntactSnapshot`, which failed before the fix. The first case also holds on real processes.
