# One binary session blocked the import, and so every FIX Logon

- **Found by:** an independent model tester, after an upgrade from 0.5.0.
- **Symptom:** A firm that had used FIX connected with the remote client. No FIX firm could log on while it stayed, and the gateway logged nothing.
- **Cause:** That firm's import got `firm_in_use` and retried, and the port opened only when all firms were complete.
- **Fix:** The port opens once each firm is complete or held by another program. The gateway logs those firms, refuses their Logons, and imports each when it is free.
- **Rejected:** To refuse binary binds until the import ends. Another gateway would still accept them.
- **Cost:** `store` stays in use until the last such client has disconnected once.
- **Test:** `StoreImportTest.aFirmThatAnotherProgramHoldsWaitsAndIsRefusedUntilItIsImported`.
