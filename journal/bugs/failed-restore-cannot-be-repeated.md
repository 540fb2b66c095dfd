# A failed restore could not be repeated

- **Found by:** an independent model tester that followed up leads from reading.
- **Symptom:** After a full disk, the same command refused the directory as not empty.
- **Cause:** Its `lock` stayed. A kill left copied files too.
- **Fix:** `lock` counts as empty. Each target has a marker file until all are complete; a marked directory is no backup, and may be
  overwritten. A failure removes the files of all targets. A directory that the same restore has completed is skipped.
- **Test:** `ReplicaBackupTest` fails a backup and a restore at each disk operation, by a power loss and by a full disk. It found a missing
  directory sync in the first version of the fix.
- **Reproduction:** The script passes on 7f092c2. On 5c9051b, the real commands were also killed at each `fsync`, `fdatasync`, `rename` and
  `unlink`, 32 times in all; each result was whole, or the command could be repeated.
