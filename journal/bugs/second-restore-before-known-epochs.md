# A client with over 4,096 epochs since a restore got no error after a second restore

- **Found by:** reading; a model developer's test confirmed it.
- **Symptom:** After a second restore of the same backup, the client waited without `HistoryDivergedException`.
- **Cause:** Both restores use the same epoch numbers, and the client's ring had overwritten the entries whose ids differ. It took the venue for one that is catching up.
- **Fix:** A seat that holds the running venue's position, with a history that ends before the ring, proves the divergence. The last common step is 0.
- **Test:** `ClientIncarnationTest.noticesASecondRestoreAfterMoreEpochsThanItsStateHolds`, which failed before the fix. It was not run on real processes.
