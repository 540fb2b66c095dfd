# After `lane revoke`, a client of root closed the lane to the venue's user

- **Found by:** an independent model tester of recent fixes.
- **Symptom:** After one order of root, that user's `order`, `lane grant` and `lane revoke` exited with 2.
- **Cause:** The revocation deleted the lane's lock file, which undid [an earlier fix](root-client-creates-lane-lock.md). Root's client created it again, readable by root alone.
- **Fix:** The revocation replaces the file. If it is missing, as an earlier release can leave it, root's client gives the new one to the directory's owner.
- **Test:** `LaneFileReplacementTest.revocationCreatesANewPrivateLockFile` and `LaneFilesTest.rootGivesANewLaneLockToTheDirectorysOwner`. Both failed before the fix. The symptom is gone on real processes.
