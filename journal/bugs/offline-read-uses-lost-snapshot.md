# Offline reads loaded a snapshot of a lost history

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** After a restore, `trades --directory` and `export` reported damage in an intact log.
- **Cause:** They took the newest archived snapshot without checking its epochs.
- **Fix:** `StoredLog` accepts only archived snapshots that are prefixes of its log's start.
- **Test:** `LogArchiveTest.ignoresASnapshotOfAReplacedHistory`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
