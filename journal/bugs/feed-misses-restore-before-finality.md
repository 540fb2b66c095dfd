# A `FeedClient` missed a restore of the last steps that it delivered

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** A restore replaced five delivered steps, and the client continued behind them.
- **Cause:** A new epoch was compared only with the last FINALITY, which can trail the records by 1 ms.
- **Fix:** An epoch that starts an incarnation is compared with the delivered records and progress steps too. Replicas hold records back
  until their epoch is announced, at most 1 ms after a failover. `DepthBook.open` waits for the history of its snapshot.
- **Test:** `FeedDivergenceTest.noticesARestoreOfStepsThatWereDeliveredAheadOfTheirFinalityAndCanResume`,
  `FeedReaderTest.announcesAnEpochBeforeItsFirstRecord`.
  Seen to fail without the fix.
- **Reproduction:** A copy of the script passes with the fix. It adds `--keep-through-step`, which `restore` now requires.
