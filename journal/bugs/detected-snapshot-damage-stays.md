# A running replica neither repaired nor reported a snapshot that it had found damaged

- **Found by:** an independent model tester.
- **Symptom:** A transfer to a standby failed its checksum. The replica had no intact snapshot of its pruned log, and `status` stayed healthy until its restart.
- **Cause:** A read only skipped a damaged file, and `SnapshotVerifier` read each one only after a start.
- **Fix:** Each read that finds damage passes the file to that verifier. If it was the newest snapshot, the replica also writes a new one from its book, which needs no peer.
- **Cost:** One more read of a damaged file.
- **Test:** `ApplierTest.newestSnapshotThatAReadFindsDamagedIsWrittenAgain`, which fails without the fix.
- **Still open:** A *deleted* oldest snapshot is not noticed while a newer one exists. A prune can leave no snapshot at the log's start, so its absence proves nothing. A peer has none at that block, because its segments end elsewhere.
  A record of that snapshot in the directory would decide it, and was not built. `LogArchiveTest.startNoticesThatTheOldestSnapshotOfAPrunedLogIsDeleted` is expected to fail.
- **Two options that were rejected:** An empty file that names the snapshot would add to the stored format, for a bug that loses no data. Counting each pruned log without a snapshot at its start as damaged needs no record.
  But a prune of release 0.4.0 or earlier leaves such a log on all five replicas, as can a full disk or a cancel on disconnect at the boundary. Each would then discard an intact log, and get a shorter one from a peer.
