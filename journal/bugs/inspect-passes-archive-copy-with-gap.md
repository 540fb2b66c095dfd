# `inspect` called a copy of an archive intact that lacked a middle day

- **Found by:** an independent model tester of the operator's tools, from reading.
- **Symptom:** Without the segments, snapshot and `.range` files of one day, `inspect` printed a note and `intact`.
- **Cause:** A replica can skip steps by a peer's snapshot, so every gap was a note, also in a copy.
- **Fix:** In a copy, a gap after its first step is a defect. Missing first steps, and a gap in a replica's directory, remain notes.
- **Cost:** The copy of an archive whose replica skipped steps is damaged until another replica's files are added. So is one that has the segments of a repair, until the next prune.
- **Test:** `LogArchiveTest.copyOfAnArchiveThatLacksAMiddlePruneIsDamaged`, seen to fail before the fix. `archivesOfAReplicaAndItsReplacementShareNoName` now expects its gap as the only defect.
- **Reproduction:** Such a copy of a real cluster's archive is `intact` on 0a17f885, and now `damaged`.
