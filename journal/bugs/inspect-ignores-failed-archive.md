# `inspect` called a directory intact while its archive's file system had failed

- **Found by:** an independent model tester of the archive, on real processes, in 3 of 3 runs.
- **Symptom:** With a dead FUSE mount as `archive`, it exited with 0, although an archived segment was damaged.
- **Cause:** `Files.exists` is false after any I/O error, so the archive counted as absent.
- **Fix:** `inspect` refuses unless the archive is accessible or known to be absent, at no cost.
- **Test:** `InspectAndExportTest.inspectRefusesAnArchiveThatItCannotAccess`, which failed before the fix.
