# A directory with the archives of two clusters gave the later one's trades

- **Found by:** an independent model tester.
- **Symptom:** The nightly copy of `archive` went on after the operator had set up a new cluster. `inspect` called the directory intact, and `trades` printed the second cluster's trades for a range of the first.
- **Cause:** Histories were told apart by their incarnation, which is 0 for every cluster that was never restored.
- **Fix:** A history starts with the random id of its first final epoch, so such a directory is refused like that of two restores. Release 0.1.0 stored no id, so two of its clusters still look alike.
- **Cost:** None.
- **Test:** `LogArchiveTest.copyOfTheArchivesOfTwoClustersIsRefused`, which failed before the fix. `filesOfALongerHistoryNeitherHideNorCauseALoss` had used two clusters in place of a restored history, and now uses a restore.
