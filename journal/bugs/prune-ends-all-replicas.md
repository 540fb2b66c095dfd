# `prune` ended every replica whose archive was on another file system

- **Found by:** an independent model tester that used the product by its docs.
- **Symptom:** Each replica exited with `Invalid cross-device link`.
- **Cause:** Archiving was a rename, after the segment had left the log, and its failure was fatal.
- **Fix:** A file is first linked, or durably copied and compared, into the archive, and only then leaves the log. A failure is returned as
  the text of the PRUNE result. The archival of discarded files is retried each minute. One request handles about 512 MiB or 128 files, and
  the client repeats it.
- **Test:** `FileSystemDiskTest.archiveMayBeOnAnotherFileSystem`, `LogArchiveTest.failedArchivalChangesNothingAndEndsNoAgent` and
  `FeedSubscriptionTest.pruneNamesItsFailureAndTheReplicaGoesOn`. The first two fail with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
