# One wrong read made `restore` drop final steps

- **Found by:** an independent model tester of the storage fixes.
- **Symptom:** With one flipped bit in one read of an intact backup, `restore` kept 222 of 527 steps and exited with 0.
- **Cause:** After the verification it read the log's end and final block again, and took a defect there for the end.
- **Fix:** The second read must end where the verified one did, the manifest's final block is not lowered by another read, and the copy must end at the expected step. `backup` shares the check.
- **Test:** `ReplicaBackupTest.oneWrongReadNeverShortensABackupOrARestore` flips a bit in each read in turn. It failed before the fix.
