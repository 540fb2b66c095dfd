# After a restore, `firm add` on two hosts at once left one with a revoked key

- **Found by:** reading. Both tests then showed it on real processes.
- **Symptom:** Both commands succeeded, and the replicas refused one host's key.
- **Cause:** Each took its own clock for the key step. A command that ran between the other's two steps, which add the firm and revoke its lost keys, wrote the firm's first key.
- **Fix:** Both use the bound of [`lane revoke`](parallel-lane-revoke.md), which is the same on every host. The command refuses an added firm that has only its first key, no key file on this host, and no request from before the restore.
- **Rejected:** To revoke that key. An unused firm from before the restore looks the same, and would lose a valid one. To revoke before the firm is added, or in the same step, would change the book's rules.
- **Cost:** For such an unused firm, the operator copies the key file or runs `key replace`.
- **What remains:** A host that still has the lost history's key file keeps it, as documented. A command on a host without it revokes that key.
- **Test:** `RestoredKeysTest.firmAddOnTwoHostsAtOnceWritesOneKey` and `firmAddWritesNoKeyThatAnUnfinishedOneWillRevoke`, each seen to fail before the fix.
