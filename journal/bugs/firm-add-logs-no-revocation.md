# `firm add` logged no revocation of a lost firm's key

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** A firm that a restore had lost was added again while one replica was down. That replica later served the new firm's orders to the lost key.
- **Cause:** The command logged the revocation only if a replica's key step was lower. That answer includes `public.keys`, which had the revocation from `key revoke`, or from `firm add` itself in a shared key directory.
- **Fix:** In a restored venue, `firm add` and a repeated `lane revoke` always log a current key step that is a time. The book keeps the maximum, so a repetition revokes nothing more.
- **Cost:** There, each repeated command logs one more step.
- **Test:** `RestoredKeysTest.firmAddLogsARevocationThatTheReplicasHaveOnlyFromThePublicFile`, which fails without the fix. The tester's scripts pass.
