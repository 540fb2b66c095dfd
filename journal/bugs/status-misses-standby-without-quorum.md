# `status` is healthy while the only standby cannot lead (open)

- **Found by:** an independent model tester.
- **Symptom:** The standby reaches too few replicas for an election, and `status` says `HEALTHY`.
- **Cause, from reading:** `StatusEvaluator` reads neither a standby's readiness nor its count of synced replicas.
- **Option, not yet tried:** Report a standby that is not ready as a problem.
- **Test:** `StatusEvaluatorTest.standbyThatReachesNoQuorumIsAProblem` is expected to fail.
