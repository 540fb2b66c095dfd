# `status` did not name a replica whose repair was deferred

- **Found by:** the model that deferred the repair of final blocks, by reading.
- **Symptom:** A replica with unreadable final blocks was `synced`, so `status` could exit with 0 although it was no whole copy.
- **Cause:** The replicas report such damage to the sequencer, but `status` ignored that field.
- **Fix:** It shows the replica as `damaged`, and exits with 1.
- **Test:** `StatusEvaluatorTest.replicaWithDeferredDamageIsNamed`, which fails with the evaluator's part of the fix removed.
