# A read of a deleted segment stopped a replica

- **Found by:** an independent model tester, in the [repair after a backup](backup-does-not-report-damage.md).
- **Symptom:** One segment was deleted on three running replicas. After a `backup`, the first asked its peers for those blocks, and the other two exited.
- **Cause:** A reader took a file that it could not open for a failure of the disk. Any read of that segment did so, and the new repair caused such reads.
- **Fix:** In a running log, a missing file is damage from its first block on. Tools and the archive keep the former error, because their list of files can be out of date.
- **Cost:** None.
- **Test:** `DamageTest.readOfADeletedSegmentReportsDamage`
