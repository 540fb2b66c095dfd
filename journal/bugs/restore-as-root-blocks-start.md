# `restore` as root left directories that the service's user could not open

- **Found by:** an independent model tester.
- **Symptom:** `restore` exited with 0, and each replica then failed with "permission denied".
- **Cause:** Nothing compared the process's user with the cluster's. `format --replica` and a replica's start without a directory had the same fault.
- **Fix:** All three refuse root if another user owns the key directory, before they write.
- **Rejected:** `KeyDirectory.checkOwnership` also refuses key directories that these commands only need to read. A `chown` by root inside another user's tree would follow that user's links.
- **What remains:** If root owns the key directory, nothing names the service's user, and the command succeeds as before.
- **Test:** `PrivateDirectoriesTest.refusesOnlyRootInTheClusterOfAnotherUser`.
