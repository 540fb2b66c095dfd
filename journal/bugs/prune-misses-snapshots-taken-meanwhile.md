# A long `prune` could end the archives before a peer's oldest snapshot

- **Found by:** an independent model tester of the operator's tools, by reading. No loss was shown on real processes.
- **Cause:** `prune` extended the archives through the newest snapshot at its start. Later snapshots can make a replica delete that one before its own prune, and a replacement then starts at a later one.
- **Fix:** `prune` reads the statuses again after it has pruned all replicas. From then on, each keeps a snapshot at or before that step.
- **Test:** `SnapshotAndPruneTest.archiveReachesASnapshotThatIsTakenDuringThePrune`, which failed before the fix.
