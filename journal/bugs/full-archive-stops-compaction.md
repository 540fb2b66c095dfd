# A full archive file system stopped the compaction of the log

- **Finder:** an independent model tester of the core.
- **Effect:** The log kept 16 KiB for each flush, and nothing was logged.
- **Cause:** The maintenance thread took the error for that of the log's own disk, and began each cycle with the same failing task.
- **Fix:** It is logged and retried each minute, like any other failure of the archive.
- **Test:** `CompactionTest.aFullArchiveDoesNotStopCompaction`, seen to fail before the fix.
- **Reproduction:** Holds on real processes.
