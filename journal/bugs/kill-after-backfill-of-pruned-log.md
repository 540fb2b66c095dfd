# A kill at the end of a backfill of a pruned log looked like damage

- **Found by:** an independent model tester, by reading.
- **Symptom:** The next start took the pruned blocks for lost ones. The replica showed as `damaged`, and its repair moved the whole log to the archive and fetched it again.
- **Cause:** The backfill linked its segments, and only the flush thread's next cycle stored the log's new start.
- **Fix:** It stores the start first. A crash in between leaves a replica that still backfills.
- **Cost:** None.
- **Test:** `DamageTest.crashAtAnyOperationOfTheEndOfABackfillOfAPrunedLogIsNoDamage`, which fails without the fix.
