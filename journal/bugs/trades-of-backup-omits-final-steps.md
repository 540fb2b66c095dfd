# `trades --directory` omitted final trades of a backup

- **Found by:** an independent model tester of the fixes to backups and archives.
- **Symptom:** It ended one step before the step that `backup` had printed.
- **Cause:** The confirmed block was only in the manifest, which only `restore` read.
- **Fix:** `StoredLog` derives the final block from the log, the snapshots and the manifest, for all commands.
- **Test:** `ReplicaBackupTest.backupKeepsTheBlocksThatTheReplicaReportedButHadNotRecorded`. It fails if `StoredLog` ignores the manifest.
- **Reproduction:** The script passes on 0aa4c95.
