# A lost start of the log was not repaired, and a prune hid it

- **Found by:** an independent model tester of the fixes to backups and archives.
- **Symptom:** Only `inspect` reported a missing oldest segment, and no longer did after the next `prune`.
- **Cause:** A start did not check the stored first block. A prune raised it without a comparison, and before the archival could fail.
- **Fix:** The replica [repairs the start](missing-oldest-segment-undetected.md), and refuses a prune until then. The first block is raised
  only once the archive holds the files.
- **Test:** Those of the repair, and `LogArchiveTest.failedArchivalChangesNothingAndEndsNoAgent`, whose check of the first block was not run
  without the fix.
- **Reproduction:** The script passes on d9e489f.
