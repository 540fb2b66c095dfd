# Replacing each replica in turn lost the steps since the last prune

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** After five replacements by the runbook, the day's trades were on no replica and in no archive. `status` was healthy throughout.
- **Cause:** A peer that had pruned the requested block sent its newest snapshot, although it had an older one and all blocks after that.
- **Fix:** A replica gets the oldest snapshot that the peer's log continues, also in place of a damaged block. A sequencer still gets the newest.
  The runbook also says to copy the archive.
- **Cost:** A replacement copies the log since the last prune, as it does in a venue that was never pruned.
- **Still open:** An independent model tester lost steps with a `prune` that no `snapshot` preceded. If steps arrived between the end of a segment and the snapshot that let `prune` archive it, a replacement lacks them, as it does the archive.
  They precede that prune, so the backup that follows it has them. `LogArchiveTest.archiveReachesTheSnapshotFromWhichAReplacementStarts` is expected to fail.
- **Test:** `ReplicaReplacementTest`, on real processes. It failed before the fix.
