# A replaced replica reused the names of archived segments

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The nightly copy of the archive overwrote the first day's trade record.
- **Cause:** An archived file kept its sequence number, which starts at 1 in each new directory and differs between replicas. Snapshot names
  repeat after a restore.
- **Fix:** An archived name has the first step, the number and a digest of the content. The salt would not do: a restore copies a segment,
  and then cuts it. Old names are still read. Archiving now reads each file.
- **Test:** `LogArchiveTest.archivesOfAReplicaAndItsReplacementShareNoName`, and `readsTheNamesOfEarlierReleases`. It fails with the fix
  taken out.
- **Reproduction:** The script passes on 7f092c2.
