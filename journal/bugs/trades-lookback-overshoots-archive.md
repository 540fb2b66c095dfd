# `trades` lost labels that the log still had

- **Found by:** an independent model tester.
- **Symptom:** After the first day's archive was moved away, an order of the second day had no labels. The command warned, and exited with 0.
- **Cause:** It stepped back by at least 2^20 steps, failed to read them, and gave up all later searches.
- **Fix:** After a failed read it bisects the steps between that start and the last readable one. A label that still depends on missing steps is an error, and `--no-labels` prints the trades without labels.
- **Cost:** Up to about 30 further reads, once for each run. A range that printed empty cells with a warning now fails.
- **Test:** `TradeLabelsTest.onlyALabelThatDependsOnMissingStepsIsAnError`.
