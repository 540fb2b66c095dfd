# A replica trusted archived copies that the operator had removed

- **Found by:** a model developer, by reading the [extension of each archive](archive-ends-before-peers-snapshot.md).
- **Symptom:** After the archive was emptied, `prune` exited with 0 and did not add again the segments that stay in the log. A peer's snapshot then deleted those segments, instead of archiving them.
- **Cause:** The process remembered the last segment that it had copied, and each segment that had a copy, until it ended.
- **Fix:** Each prune starts the extension at the log's first segment. A segment is deleted only if the archive lists its copy at that time.
- **Cost:** Each prune reads the copied segments again, and lists the archive once for each segment that it moves.
- **Test:** `LogArchiveTest.pruneExtendsAnArchiveThatWasEmptied` and `peersSnapshotArchivesASegmentWhoseEarlierCopyWasRemoved`, which failed before the fix.
- **No bug:** On one file system such a copy is a hard link, so damage reaches both names. The archive is the only copy of each other file in it too. `inspect` names the damage, and the other replicas' archives have the blocks.
  A real copy would make a prune need free space.
