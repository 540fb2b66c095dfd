# A failed close of an archived file ended the replica

- **Found by:** an independent model tester of the archive.
- **Symptom:** The archive's FUSE server was killed after a replay of pruned steps. 30 s later all five replicas exited with `cannot close`.
- **Cause:** An idle replayer closed its archived segment outside every catch. By reading, a failure to read or close a directory also escaped, as an `UncheckedIOException`.
- **Fix:** `FileSystemDisk` logs a failed close of any file that was opened only for reading. It reports each failed listing as a `DiskFailureException`. A failed close of a writable file still throws.
- **Test:** `CloseFailureTest`. The listing has no test.
- **Reproduction:** The tester's case now passes on real processes.
