# After a restore, a firm that the backup lacked logged on without a reset

- **Found by:** an independent model tester.
- **Symptom:** The firm got a Logon with MsgSeqNum 1, which it had already received, and its resent orders were executed.
- **Cause:** A firm without stored state got the current incarnation, so it never saw a restore.
- **Fix:** In a restored log, such a firm must reset or start with MsgSeqNum 1, and its ClOrdIDs count as forgotten. Requiring the flag of every firm would refuse each new firm's stock engine for ever.
- **Cost:** A firm that is new after a restore gets `forgotten_cl_ord_id` for an unknown ClOrdID with PossResend.
- **Test:** `RestoredSessionTest.aFirmThatTheBackupLacksMustReset`. It failed before the fix.
