# A damaged oldest snapshot blocks the backup (open)

- **Found by:** an independent model tester.
- **Symptom:** `backup` fails on that replica, also after a restart.
- **Cause, from reading:** A start verifies only the snapshots from the newest intact one on, and a reader that finds the damage only logs it.
- **Option, not yet tried:** Fetch that snapshot from a peer again.
- **Test:** `LogArchiveTest.startRepairsTheOldestSnapshotOfAPrunedLog` is expected to fail.
