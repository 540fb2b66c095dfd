# `status` was HEALTHY while two replicas flushed nothing

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** A rolling restart went on, and stopped one of the last three working replicas.
- **Cause:** A lag was printed, but was no problem.
- **Fix:** `status` waits up to its timeout for each synced replica to flush the step that was final when it began, as it does for a
  standby. One that does not is `lagging`. A disk that hangs on an idle venue shows only after the next step.
- **Test:** `StatusEvaluatorTest.replicaThatDoesNotFlushTheFinalStepsIsLagging`. It fails with the fix taken out.
- **Reproduction:** The script passes on 5c9051b.
