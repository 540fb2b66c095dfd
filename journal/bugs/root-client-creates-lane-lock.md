# A first client that ran as root could lock the venue's user out of its lane

- **Found by:** a model developer, from a lead that came from reading the code.
- **Symptom:** Not seen on processes.
- **Cause:** The first client created the lock file, readable by its owner alone.
- **Fix:** The lane directory is created with its lock files. One of an earlier release gets them after the next boot.
- **Test:** `LaneFilesTest.lockFileExistsBeforeTheFirstClient`, which does not change users. Seen to fail without the fix.
- **Reproduction:** There is no script.
