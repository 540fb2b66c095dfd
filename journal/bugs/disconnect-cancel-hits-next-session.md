# An old session's cancel on disconnect removed the next session's orders

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** After a restart, orders of a connected session with 7001=N were canceled.
- **Cause:** A cancel on disconnect that failed was submitted again behind them.
- **Fix:** While one is pending, the firm's requests wait for up to 1 s after its Logon, and its orders then get `busy`. The registration is disabled
  only after that cancel is final.
- **Test:** `CancelOnDisconnectTest.afterARestartTheFirmIsNotNamedAndHasNoOrderUntilItsCancelIsFinal`. It fails with the fix taken out.
- **Reproduction:** It passes.
