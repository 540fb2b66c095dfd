# Replicas that shared an archive used the same temporary name

- **Found by:** an independent model tester of the operator's tools, by reading.
- **Symptom:** None was seen. Two replicas that archived a segment of the same number at once could delete or publish each other's file.
- **Cause:** The temporary name was that of the segment.
- **Fix:** It consists of the archived name, which has the digest, and the source's inode. A prune also no longer lists the directory for each segment that it removes, which was quadratic.
- **Test:** `FileSystemDiskTest.archivalLeavesAnotherReplicasTemporaryFileInASharedArchive`, which fails with the fix removed.
