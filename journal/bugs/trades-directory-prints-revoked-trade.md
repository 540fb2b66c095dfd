# `trades --directory` printed a revoked trade as final

- **Found by:** an independent model tester.
- **Symptom:** A running replica had a tail that was not final when the command listed its segments. A failover revoked it, and the replica took a snapshot. The command then printed the revoked trade, and exited with 0.
- **Cause:** It compared that snapshot with a second listing of the segments, and applied the resulting block index to the first.
- **Fix:** `StoredLog` reads every end from the one listing that it prints.
- **Cost:** None.
- **Test:** `LogArchiveTest.laterSnapshotOfAnotherEpochMakesNoRevokedBlockFinal`, which failed before the fix.
