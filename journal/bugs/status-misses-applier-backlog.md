# `status` is healthy while no replica serves recent steps

- **Found by:** an independent model tester.
- **Symptom:** After the open, queries and FIX wait for seconds, and `status` says `HEALTHY`.
- **Cause:** A replica is judged by its flushed step alone.
- **Fix:** A replica is `lagging` unless it also applies the final steps within the timeout.
- **Test:** `StatusEvaluatorTest.replicaThatDoesNotApplyTheFinalStepsIsLagging` was an expected failure.
