# A replaced replica completed a read quorum

- **Found by:** an independent model tester.
- **Symptom:** In a partition, `orders` exited with 0 and listed a filled order as resting.
- **Cause:** Only sequencers compared the replicas' server ids.
- **Fix:** Each status names the ids, and `ReplicaQuorum` applies the sequencer's rule.
- **Cost:** 40 bytes in each status.
- **Test:** `FeedQueriesTest.replacedReplicaCompletesNoQuorumBesideAnInformedOne`.
