# `status` said UNAVAILABLE for a serving venue whose files were deleted

- **Found by:** an independent model tester that used the product by its docs.
- **Symptom:** It showed all local processes as stopped, while orders became final.
- **Cause:** A local process without a counters file counted as stopped, whatever the replicas heard from it.
- **Fix:** A local sequencer without that file is shown by its reports, with DEGRADED and the cause. The host's other processes without one
  are `unknown`. The processes do not exit by themselves.
- **Test:** `StatusEvaluatorTest.reportingSequencerIsStoppedOnlyIfItsCountersFileSaysSo`. It fails with the fix taken out.
- **Reproduction:** The script passes on 5c9051b.
