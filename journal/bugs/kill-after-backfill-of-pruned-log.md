# A kill at the end of a backfill of a pruned log looked like damage

- **Found by:** an independent model tester, by reading.
- **Symptom:** The next start took the pruned blocks for lost ones. The replica showed as `damaged`, and its repair moved the whole log to the archive and fetched it again.
- **Cause:** The backfill linked its segments, and only the flush thread's next cycle stored the log's new start.
- **Fix:** The backfill first waits until the flush thread has stored the start. A crash in between leaves a replica that still backfills.
- **Failed attempt:** The backfill stored the start itself. It then shared the metadata's lock with the flush thread, and the simulator, which suspends a thread inside a flush, hung.
- **Cost:** None.
- **Test:** `DamageTest.crashAtAnyOperationOfTheEndOfABackfillOfAPrunedLogIsNoDamage`, which fails without the fix.
