# Replacing each replica in turn lost the steps since the last prune

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** After five replacements by the runbook, the day's trades were on no replica and in no archive. `status` was healthy throughout.
- **Cause:** A peer that had pruned the requested block sent its newest snapshot, although it had an older one and all blocks after that.
- **Fix:** A replica gets the oldest snapshot that the peer's log continues, also in place of a damaged block. A sequencer still gets the newest.
  The runbook also says to copy the archive.
- **Cost:** A replacement copies the log since the last prune, as it does in a venue that was never pruned.
- **Variant:** [An archive could end before that snapshot](archive-ends-before-peers-snapshot.md).
- **Test:** `ReplicaReplacementTest`, on real processes. It failed before the fix.
