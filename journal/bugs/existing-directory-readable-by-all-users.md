# Every user could read a replica directory that the operator had created

- **Found by:** an independent model tester.
- **Symptom:** After `mkdir` with umask 022 for a replaced replica or an archive, a lane's user exported every firm's orders.
- **Cause:** Only the mode of a directory that the venue itself created protected the files. A gateway's `store` and `passwords`, and copied key files, relied on their creator too.
- **Fix:** `PrivateDirectories.removeOthersPermissions` runs on each of them. It changes `unix:mode`, because `setPosixFilePermissions` would clear the set-group-ID bit. It refuses a directory that every user may write, which could be `/tmp`.
  At a start the archive is changed on a separate thread, because it can hang.
- **Rejected:** Private file modes had [failed before](backup-readable-by-all-users.md), and leave old files readable. Refusing every such directory would stop clusters at the upgrade.
- **Test:** `FileSystemDiskTest.removesOthersPermissionsFromAnExistingDirectoryAndALinkedArchive`, `KeyDirectoryTest.venueProcessRemovesOthersPermissionsFromCopiedKeyFiles` and `PrivateDirectoriesTest`.
