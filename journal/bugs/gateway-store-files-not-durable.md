# The gateway's store relied on unflushed directory entries and cached pages

- **Found by:** a model, by reading Berkeley DB JE 18.3.12.
- **Symptom:** `strace` of a gateway showed no flush of the `store` directory, so a file system may lose a new log file with released commits. After a failed flush, a restart could also append to a commit that only the page cache has, which leaves a damaged log. No loss was produced on real processes.
- **Cause:** The library never flushes its directory, and its recovery reads through the page cache.
- **Fix:** The first commit in each log file flushes the directory before its release: one more `fsync` for each 10 MB. A start flushes the directory's parents, and flushes and evicts the log files, so its first reads come from the disk.
- **Test:** `StoreDurabilityTest.theEntriesOfTheDirectoryAndOfEachLogFileAreFlushed` and `aStartEvictsThePagesThatAnEarlierProcessCached`. Both failed before the fix.
