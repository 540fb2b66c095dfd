# A repair could delete the snapshot that it installed

- **Found by:** an independent model tester, as a lead.
- **Symptom:** After a truncation, a peer's snapshot that preceded two of the replica's own was deleted as it was stored. The log then restarted at a block without a snapshot.
- **Cause:** The thinning of snapshots assumed that the log reaches all of them.
- **Fix:** Snapshots after the flushed end of the log stay.
- **Cost:** They are thinned only by a later snapshot.
- **Test:** `SnapshotStoreTest.keepsAPeersSnapshotThatPrecedesTheSnapshotsOfATruncatedLog`, seen to fail before the fix. The case was not run on real processes.
