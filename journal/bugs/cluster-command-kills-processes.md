# `novara cluster` killed its processes during a planned stop

- **Found by:** the model that fixed SIGTERM during a sequencer's start, by reading.
- **Symptom:** A sequencer that had not stopped 3 s after SIGTERM was killed, as was every process on a signal during the start. Answered steps could be revoked.
  Replicas and gateways were always killed, so the replicas' files could leave the last final steps undecided, and firms got no Logout.
- **Cause:** The command had a fixed timeout below that of a handover, registered its stop only once the cluster was ready, and stopped only the sequencers.
- **Fix:** The stop is registered as soon as the processes exist, and also runs after a failed start. It resumes paused processes, and stops the gateways, the sequencers and the replicas
  in turn. The timeout is a minute more than a handover can take.
- **Cost:** A process that hangs delays the stop by a minute.
- **Test:** `ClusterCommandTest.aSignalStopsEvenAPausedSequencerAndTheReplicasInOrder` and `aSignalDuringTheStartStopsTheSequencersInOrder`, on real processes. Both failed before the fix.
