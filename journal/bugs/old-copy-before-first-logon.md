# A copy of `store` from before a lane's first Logon was taken for the latest

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** After a reboot and a restore, the gateway reported no fill of that lane's resting order, and answered its cancel with `unknown_order`.
- **Cause:** A store reads the markers only of the lanes that it has held, and those were idle.
- **Fix:** A lane's first Logon logs a marker on every lane that the gateway already holds. A copy from before any Logon stays undetected: it has no position in the log,
  and acts as a lost `store` does. Exposing it needs a search of the whole log, which was not built.
- **Test:** `GatewayRestartTest.theLogExposesACopyFromBeforeTheFirstLogonOfOneLane`, on real processes. Without the fix it finds no marker. `aCopyFromBeforeAnyLogonDeniesNoRestingOrder` is expected to fail.
