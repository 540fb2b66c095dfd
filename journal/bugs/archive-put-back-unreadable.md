# Archived files that were put back needed every later file

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The first day's files, put back without the second day's, were reported as missing.
- **Cause:** That of [the gap](missed-prune-hides-archive.md).
- **Fix:** The same.
- **Test:** `LogArchiveTest.blocksBeforeAPeersSnapshotStayReadable`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
