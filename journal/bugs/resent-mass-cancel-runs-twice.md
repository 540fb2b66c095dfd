# A resent mass cancel with a forgotten ClOrdID was executed again

- **Found by:** an independent model tester.
- **Symptom:** After the sessions were discarded, a mass cancel with PossResend canceled an order that had followed its original. A replacement and a cancel were executed too.
- **Cause:** Only new orders passed the check for a forgotten ClOrdID.
- **Fix:** Every request passes it in `CommandHandler.executeCommand`.
- **Cost:** A firm with forgotten ClOrdIDs must repeat a cancel that never arrived without PossResend.
- **Test:** `RestoredSessionTest.noResentRequestWithAForgottenClOrdIdIsExecuted`. It failed before the fix.
