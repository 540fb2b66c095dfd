# `snapshot` blamed the disks of healthy replicas

- **Found by:** a model developer, by reading. It repeated on real processes.
- **Symptom:** With one paused replica and `--timeout-ms 3000`, it exited with 1 and said of the other four that their disks may be full. All four had their snapshots.
- **Cause:** The queries of the paused replica used up the timeout before the first poll, and the message guessed a cause.
- **Fix:** The timeout starts after the requests, and a replica fails only by a poll that began after it. The message points to the replica's log, which names a full disk.
- **Test:** `SnapshotAndPruneTest.pausedReplicaFailsNoSnapshotOfTheOthers`, which failed before the fix.
