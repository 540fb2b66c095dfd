# A new subscriber took an abandoned history from a replica that had missed a restore

- **Found by:** a model developer, by reading; a test confirmed it. It was not run on real processes.
- **Symptom:** A replaced replica that never learned the member list stayed synced. After a restore, a subscriber without the list got the abandoned steps from it, and an error only at its next replica.
- **Cause:** A client took the history of the first replica that answered.
- **Fix:** A client without a history first asks the other replicas if that one has no sequencer. It never takes an earlier generation than it has seen.
- **Rejected, by reasoning:** A replica without a sequencer could ask its peers for the member list. That stops only a replaced one, and only if it reaches them.
- **Limit:** A subscriber that gets no history of the restored venue sees the only survivor of an outage, which must serve its final steps. That is a row of the fault model.
- **Cost:** While no sequencer leads, a new subscription makes up to five handshakes, and waits 1 s for each silent host.
- **Test:** `FeedSubscriptionTest.newSubscriberTakesNoStepFromAReplicaThatMissedARestore`, which fails without the fix, and `FirstReplicaFilterTest`.
