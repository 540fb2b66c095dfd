# With a long election timeout, a backup omitted final steps

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** With `election_timeout_ms = 30000`, the restore lost a trade that was FINAL before the backup.
- **Cause:** `backup` waited a fixed 3 s for the idle replica to write which blocks are final.
- **Fix:** `backup` takes the final block from the replica's status, and stores it in the manifest, which has version 3. It waits for no
  write.
- **Test:** `ReplicaBackupTest.backupKeepsTheBlocksThatTheReplicaReportedButHadNotRecorded`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
