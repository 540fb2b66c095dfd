# `inspect` called an intact copy of an old archive damaged

- **Found by:** an independent model tester of the fixes to backups and archives.
- **Symptom:** It reported missing metadata, unless the directory was named `archive`.
- **Cause:** Only that name, or a file name with a digest, marked an archive.
- **Fix:** The defect names the new option `--archive`. Guessing would be unsafe: a backup whose copy was interrupted before `manifest` and
  `metadata` has the same kinds of files.
- **Test:** `InspectAndExportTest.copyOfAnOldArchiveNeedsTheOption`. It fails with the fix taken out.
- **Reproduction:** A copy of the script that passes `--archive`, with the same check, passes on 0aa4c95.
