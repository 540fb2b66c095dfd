# A Logon within a session ignored its options

- **Found by:** an independent model tester of the user workflows.
- **Symptom:** Orders outlived a session whose second Logon had 7001=Y.
- **Cause:** Only the first message of a connection was read for options.
- **Fix:** Every Logon takes the same path, and its options apply when QuickFIX/J accepts it.
- **Test:** `CancelOnDisconnectTest.aLogonWithinASessionChangesIt`. It fails with the fix taken out.
- **Reproduction:** It passes.
