# `inspect` of a replica ignored the lists in its archive

- **Found by:** a model developer, by reading. It repeated on real processes.
- **Symptom:** Without its newest archived segment, a replica's directory was intact with a note, while a copy of the same archive was damaged.
- **Cause:** Only a directory without metadata had its `.range` files read.
- **Fix:** `inspect` checks those of a replica's archive in the same way. The oldest names can still be deleted in order.
- **Test:** `LogArchiveTest.inspectionOfAReplicaNamesAnyMissingArchivedFile`, which failed before the fix, and `archiveOfAReplicaMayLackItsFirstNames`.
