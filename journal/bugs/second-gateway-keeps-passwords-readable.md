# Only gateway 0's host made `passwords` private

- **Found by:** an independent model tester.
- **Symptom:** On another gateway's host, a local user read a copied password and traded as that firm. `tls.key` stayed readable on every host.
- **Cause:** `SharedFiles` returned for such a host before it checked the directory. Nothing checked a `tls.key` that the gateway had not created.
- **Fix:** Every start checks and restricts both. A host without `passwords` does not start, whereas it used to refuse every firm.
- **Cost:** A gateway that cannot change the mode of a readable `tls.key` does not start, and names the command to run.
- **Test:** `SharedFilesTest`.
