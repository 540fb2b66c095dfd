# Unconfirmed keys raised no alert

- **Found by:** an independent model tester, by reading.
- **Symptom:** After a restore, the replicas refused every firm's feed. No alert fired, and `status` said HEALTHY on a host without a replica.
- **Cause:** Only a replica's counter showed it, which no rule read.
- **Fix:** The alert `NovaraKeysUnconfirmed`, and a bit in the replica's status. It is in the byte that says whether the replica has a sequencer, which release 0.6.0 compares with 0.
- **Cost:** None.
- **Test:** A case of `alert-cases.yml`, which failed before the fix; `KeyRevocationTest.statusOfAReplicaShowsThatItsKeysAreUnconfirmed` and `StatusEvaluatorTest.unconfirmedKeysOfAnotherHostsReplicaAreAProblem`.
