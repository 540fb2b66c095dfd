# After a restore, `key replace` left the stolen key valid

**Found by** an independent model reviewer, on 4f839d1.

**How it showed.** A key was issued at step 5,101, and the site was restored with an older key directory. `key replace` at step 7 exited with 0; the old key worked and the new one did not.

**Cause.** Replicas accept the highest key step that they know. The command took the next one from its own directory and the step number, which both go back in a restore.

**Fix.** A revocation's key step is now the UTC time in microseconds, or just above the replicas' current one, which the new `KEY_STEP` query returns. The command then asks every replica, and
exits with 0 only if those that answer accept exactly the new key step. The generation in the high bits was rejected: two restores of one backup have the same generation.

**Cost.** Two queries for each revocation, and up to 5 s while a replica lags. A key of a lost history that no replica has seen and no file records is revoked only if the command's clock has passed
the time of its issue.

**Test.** `RestoredKeysTest` restores one backup twice. It fails on the code before the fix. The reproduction passes on 696ae86.
