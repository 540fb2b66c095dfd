# A running replica served the steps that a forced election had given up

- **Found by:** an independent model tester.
- **Symptom:** A block was damaged after the only replica with it had applied it. After `--keep-through-step`, `tail` printed the abandoned orders as final, and queries failed on all replicas. That replica exited once the new log had passed its book.
- **Cause:** The book survives a cut of the log, which is right for a repair. Nothing noticed that the log then continued with other blocks.
- **Fix:** The applier compares its last block with the log's epoch history. If a later epoch starts at or before that block, it rebuilds the book. The feed makes the same comparison, so it serves nothing from the moment at which that epoch's start is appended, which precedes the state `synced`.
- **Cost:** Two volatile stores for each applied block, and one comparison in each duty cycle.
- **Test:** `ApplierTest.bookIsRebuiltIfALaterIncarnationReplacesItsSteps`, which failed before the fix.
