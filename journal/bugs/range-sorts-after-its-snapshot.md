# Deleting an archive's oldest names could make it read as damaged

- **Found by:** an independent model tester of the operator's tools, by reading.
- **Cause:** After a peer's snapshot has replaced the log, the next prune also archives the older snapshots. Its `.range` file listed them, but was named after its first segment, and so sorted after them.
- **Fix:** The range starts at the lowest step of any file that it lists.
- **Test:** `LogArchiveTest.rangeSortsBeforeASnapshotThatPrecedesItsSegments`, which failed before the fix.
