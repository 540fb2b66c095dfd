# `backup` counted a rolled-back replica as one that never had a step

- **Found by:** a model developer, by reading.
- **Symptom:** Three replicas made a step final and were killed before they stored that, and one of their directories was replaced by an older copy. `backup` of a fourth, which lacked the step, exited with 0.
  If the two intact ones had stored the finality, it refused their directories instead, as final beyond the others.
- **Cause:** The bound was the third-shortest log. That allows for two replicas that never had the step, and for none that lost it. The check of a running replica used the same bound.
- **Fix:** As in an election, the two shortest logs of replicas that are not synced do not count, or one if all five answer and another is empty. For a stopped cluster the bound is thus the longest log.
  A lost or damaged directory on this host counts as an empty replica.
- **Cost:** A stopped cluster needs four intact directories instead of three, and must be started if any log has an undecided tail. Its directories can still be copied as they are, and restored.
- **Test:** `BackupFinalityTest.stoppedClusterNeeds*` and `runningReplicaWaitsForAStepThatARolledBackReplicaLacks` failed before the fix. `stoppedReplicaMustHoldWhatTheOthersReport` took two synced replicas and a restarted one for a quorum, and now needs a third synced one.
