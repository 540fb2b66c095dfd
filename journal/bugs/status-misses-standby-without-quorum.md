# `status` is healthy while the only standby cannot lead

- **Found by:** an independent model tester.
- **Symptom:** The standby reaches too few replicas for an election, and `status` says `HEALTHY`.
- **Cause:** `StatusEvaluator` reads neither a standby's readiness nor its count of synced replicas.
- **Fix:** A standby that reaches no quorum, or no gateway, is a problem unless the leader has the same fault. Its readiness is not read, because it is briefly false after each handover.
- **Test:** `StatusEvaluatorTest.standbyThatReachesNoQuorumIsAProblem` was an expected failure.
