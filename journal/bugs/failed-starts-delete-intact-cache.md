# Two failed starts deleted an intact cache

- **Found by:** an independent model tester, whose gateway user had no free inotify instance.
- **Symptom:** The first start moved the cache to `damaged`, and the second deleted it. With the archives gone, no firm could log on.
- **Cause:** Every `EnvironmentFailureException` counted as damage, although Berkeley DB wraps I/O errors in it, also under the reasons `LOG_INTEGRITY` and `LOG_FILE_NOT_FOUND`. Each move emptied `damaged` first.
- **Fix:** Damage is a checksum or structure error, or a file that does not exist, with no other I/O error among the causes. Any other failure ends the start, and changes nothing. Each damaged cache gets a new directory.
  Damage that a later read finds is recorded in `damage.txt`, so the next start sets the cache aside even if it does not read that file. The library's detector of deleted files, which needed inotify, is off.
- **Cost:** The operator deletes the damaged copies.
- **Test:** `CacheDirectoryTest.aFileThatCannotBeOpenedIsNoDamage` and `eachDamagedCacheIsKeptInADirectoryOfItsOwn`.
