# Admission stayed open while the encoder or the replication thread stalled

**Found by** a benchmark with busy processes on those threads' CPUs, in which 93-100% of the notices were late.

**Cause.** The tail age began at a block's seal, and only the replication thread enforced it. If either thread stalled, the round used the credit that it had: half a window, or 17,000 steps at
least. A soak had notices that were 4.1 s late, beside a build and a prune; its logs are gone, so a stall of this kind or of the shared disk is only the likely cause.

**Fix.** The gate also carries the final step and the greatest age. `TailAgeLimit` applies them on the round thread, to the times of its own commits. The replication thread keeps its check, which stops the credit from accruing.
An encoder's heartbeat would close the gate before the first late step, but also when an idle encoder sleeps, so it was not built.

**What remains.** Steps that are admitted in the first 10 ms of a stall are late. Nothing shows yet that the stall will last.

**Cost.** A few loads and two stores a round. [cost-of-correctness.md](../cost-of-correctness.md) has the runs.

**Test.** `AdmissionScenarioTest`, in the simulator. Its three cases failed before the fix.
