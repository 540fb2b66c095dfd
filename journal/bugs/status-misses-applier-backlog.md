# `status` is healthy while no replica serves recent steps (open)

- **Found by:** an independent model tester.
- **Symptom:** After the open, queries and FIX wait for seconds, and `status` says `HEALTHY`.
- **Cause, from reading:** A replica is judged by its flushed step alone.
- **Option, not yet tried:** Judge its applied step too.
- **Test:** `StatusEvaluatorTest.replicaThatDoesNotApplyTheFinalStepsIsLagging` is expected to fail.
