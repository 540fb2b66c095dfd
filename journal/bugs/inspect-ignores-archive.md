# `prune` archived a damaged segment, which `inspect` then did not see

- **Found by:** an independent model tester that followed up leads from reading.
- **Symptom:** `prune`, `backup` and `inspect` exited with 0, and `trades --directory` failed.
- **Cause:** Nothing verified archived files.
- **Fix:** `prune` verifies each file, archives it, and exits with 1 if it is damaged. It does not start a repair, which would make the
  replica empty although a snapshot covers the damage. `inspect` verifies the archive's blocks, digests and snapshots, and reads a copy of
  an archive too. Both now take time in proportion to the data.
- **Test:** `LogArchiveTest.pruneAndInspectionNameADamagedSegment`, and `inspectionFindsDamageToAnyArchivedFile`. It fails with the fix
  taken out.
- **Reproduction:** The script passes on 7f092c2.
