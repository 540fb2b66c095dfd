# The first steps of a pruned log need the archive

- **Found by:** an independent model tester of the archive.
- **Symptom:** With a hung archive, a replica does not serve the steps before its oldest snapshot. Subscribers of later steps can join that blocked replay. They move to another replica.
- **Cause:** A prune archives every snapshot before the log's first segment, and `isBehindArchiveRead` tests only whether a step is pruned.
- **Fix:** Open, and none was tried. The scheduler could compare with the oldest snapshot's step, and a prune could keep a segment boundary that has a snapshot.
- **Test:** `HungArchiveTest.stepsBeforeTheOldestSnapshotOfTheLogNeedNoArchive` is expected to fail.
