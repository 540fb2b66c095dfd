# A replaced replica completed the quorum of a backup

- **Found by:** an independent model tester.
- **Symptom:** In a partition, `backup` exited with 0 for a copy that lacked a final step.
- **Cause:** It counted every status that its own, older list authenticated.
- **Fix:** It counts the statuses that `ReplicaQuorum` accepts.
- **Cost:** None.
- **Test:** `FeedQueriesTest.replacedReplicaCompletesNoQuorumBesideAnInformedOne` and `ReplicaQuorumTest`.
