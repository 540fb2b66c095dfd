# Reading an archive took time quadratic in its file count

- **Found by:** an independent model tester of the fixes to backups and archives.
- **Symptom:** `trades --directory` took 86 s for 3,031 archived segments and 8 s for the same in the log, and their prune timed out.
- **Cause:** The fix for [gaps](missed-prune-hides-archive.md) listed the archive at each segment's end. A prune request was bounded only in
  bytes.
- **Fix:** The reader first tries the nearest segment of its last listing. A request archives at most 128 segments.
- **Test:** `LogArchiveTest.readingInOrderListsTheArchiveOnce`. It fails with the fix taken out.
- **Reproduction:** The script passes on d9e489f: 5 s for 3,027 archived segments. On ae40cbc its prune exceeded the script's 150 s, so a
  prune is no longer paced like the queries of firms.
