# One replica's archive ended before the steps that a replacement or a backup starts with

- **Found by:** two independent model testers of the operator's tools, one with five replacements, and one with the nightly procedure under load.
- **Symptom:** `prune` exited with 0. With one replica's archive, as the runbook says, final steps were on no replica after five replacements, or after a restore of another replica's backup.
- **Cause:** Each archive ended at a segment boundary of its own replica, up to two snapshot intervals apart. A replacement starts at a peer's snapshot, and a backup at its replica's boundary.
  Copying a peer's whole log would not have closed the gap, because that log can also start after the kept archive's end.
- **Fix:** After it has pruned all replicas, `prune` extends each archive through the newest snapshot of any replica, or exits with 1. A replica closes its active segment if it must, and adds only final segments.
  They also stay in its log, so the rule for what leaves a log is unchanged.
- **Cost:** Those segments are read again by the next prune, and are stored twice until then if the archive is on another file system. `prune` waits a minute for a replica that cannot close its segment, as on a full disk.
- **Tests:** `LogArchiveTest.archiveReachesTheSnapshotFromWhichAReplacementStarts`, which was expected to fail, now checks the gap before the extension and reads every block after it.
  `ReplicaReplacementTest.archiveOfAReplicaWithAnOldSnapshotReachesThoseOfItsPeers` runs the command on real processes.
- **Reproduction:** A prune under load with only the periodic snapshots, and five replacements with the shortest archive, lost steps 5,410 to 12,574 on 77e8d31, and none with the fix.
