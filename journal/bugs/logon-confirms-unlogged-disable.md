# A Logon with 7001=N was confirmed although the registration stayed

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** While another host led, a firm turned cancel on disconnect off in a running session. Its order was canceled when the gateway stopped.
- **Cause:** Only a Logon that starts a registration waited for the log.
- **Fix:** One that ends a running session's registration waits too. After 5 s it gets a Logout, and that session's orders are canceled as it had asked.
- **Test:** `CancelOnDisconnectTest.aLogonThatCannotEndTheRegistrationEndsTheSession`, which failed before the fix.
- **Reproduction:** It passes.
