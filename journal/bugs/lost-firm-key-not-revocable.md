# The key of a firm that a restore had lost could not be revoked

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `key revoke` said that the firm did not exist, while its key still read the anonymous book and feed.
- **Cause:** A replica accepts any key that the operator has issued, but the book rejects the revocation of an unknown firm.
- **Fix:** In a restored venue, the command records that revocation in `public.keys`. It exits with 0 only once the replicas that answer have loaded it.
- **Cost:** On separate hosts, the operator copies the file and repeats the command.
- **Rejected, by reasoning:** A replica cannot tell a lost firm from one whose step it has yet to apply, so it could refuse the key only with a temporary error. That firm's reader would never learn of the restore.
- **Test:** `RestoredKeysTest.keyOfAFirmThatARestoreHasLostCanBeRevoked`, which fails without the fix. The tester's script passes.
