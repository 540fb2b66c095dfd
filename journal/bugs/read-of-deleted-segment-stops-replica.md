# A read of a deleted segment stopped a replica

- **Found by:** an independent model tester, in the [repair after a backup](backup-does-not-report-damage.md).
- **Symptom:** One segment was deleted on three running replicas. After a `backup`, the first asked its peers for those blocks, and the other two exited.
- **Cause:** A reader took a file that it could not open for a failure of the disk. Any read of that segment did so, and the new repair caused such reads.
- **Fix:** In a running log, a missing file is damage from its first block on. Tools and the archive keep the former error, because their list of files can be out of date.
- **Cost:** None.
- **Test:** `DamageTest.readOfADeletedSegmentReportsDamage`

## The active segment (open)

- **Found by:** another independent model tester.
- **Symptom:** If the deleted segment is the one that the replica writes, the replica still exits when it closes it. On three replicas, one `snapshot` stopped the venue until their restart. No step was lost.
- **Cause:** The compactor opens each closed segment without a reader. Release 0.6.0 exits there too, but a failed `backup` now closes the segment at once.
- **Options, not yet tried:** The compactor could report the damage. `prune` also starts no repair of a deleted segment; it exits with 1 until a read has found it.
- **Test:** `DamageTest.compactionOfASegmentThatWasDeletedWhileActiveStopsNoReplica` is expected to fail.
