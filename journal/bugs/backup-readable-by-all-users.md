# Every user could read a backup in an existing directory

- **Found by:** an independent model tester, as a lead.
- **Symptom:** After `backup` into a directory of mode 0755, its files had mode 0644.
- **Cause:** Only the mode of a newly created directory protected them.
- **Fix:** The files of a backup are created without permissions for other users. The group's still follow the umask.
- **Failed attempt:** The same mode for a replica's files. An independent model tester found that replicas then could not read archived files which root had copied back.
- **Cost:** A user who reads new files must be their owner, in their group, or root. Existing files keep their modes.
- **Test:** `FileSystemDiskTest.createsFilesWithoutPermissionsForOtherUsers`, seen to fail before the fix.
