# Offline reads exited with 0 on files that had lost their end

- **Found by:** an independent model tester of the fixes to backups and archives.
- **Symptom:** `trades --directory` printed 577 of 1,263 trades of a backup, a directory or an archive whose last segment was cut.
- **Cause:** Without `--to`, the range ended wherever the files did. Only `inspect` read the manifest, the bounds and the digests.
- **Fix:** Without `--to`, `trades` fails and `export` exits with 1 if one of those shows a loss. For an archive copy that lacks its last files,
  see `archive-copy-lacks-last-files.md`.
- **Test:** `InspectAndExportTest.readingToTheEndFailsIfTheEndIsLost`, and `LogArchiveTest.copyOfAnArchiveShowsThatItsLastFileIsCut`. It
  fails with the fix taken out.
- **Reproduction:** The script passes on 0aa4c95.
