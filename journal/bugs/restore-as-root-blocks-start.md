# `restore` as root left directories that the service's user could not open

- **Found by:** an independent model tester.
- **Symptom:** `restore` exited with 0, and each replica then failed with "permission denied".
- **Cause:** Nothing compared the process's user with the cluster's. `format --replica` and a replica's start without a directory had the same fault.
- **Fix:** All three refuse root if another user owns the key directory or the replica's key file, before they write. The first draft checked only the directory, which root may own in any cluster.
- **Rejected:** `KeyDirectory.checkOwnership` also refuses key directories that these commands only need to read. A `chown` by root inside another user's tree would follow that user's links.
- **What remains:** If root owns both, and the service's user reads the key through a group, nothing names the service's user, and the command succeeds as before.
- **Test:** `PrivateDirectoriesTest.refusesOnlyRootInTheClusterOfAnotherUser`.
