# A lack of file descriptors ended the running sessions

- **Found by:** an independent model tester of the open leads.
- **Symptom:** With 1,024 idle connections and that limit, the gateway took every password for revoked.
- **Cause:** Any read error counted as a revocation, and the cap on such connections ignored the limit.
- **Fix:** Only a missing, forbidden, blank or different file revokes. Connections without a Logon get a quarter of the descriptors, so the store can
  open its files too.
- **Test:** `PasswordsTest.aReadErrorIsNoRevocation`. It fails with the fix taken out.
- **Reproduction:** It passes.
