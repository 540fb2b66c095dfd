# A copy of `store` from before a lane's first Logon was taken for the latest

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** After a reboot and a restore, the gateway reported no fill of that lane's resting order, and answered its cancel with `unknown_order`.
- **Cause:** A store reads the markers only of the lanes that it has held, and those were idle.
- **Fix:** A lane's first Logon logs a marker on every lane that the gateway already holds. A copy from before any Logon stays undetected: it has no position in the log,
  and acts as a lost `store` does.
- **Test:** `GatewayRestartTest.theLogExposesACopyFromBeforeTheFirstLogonOfOneLane`, on real processes. Without the fix it finds no marker. `aCopyFromBeforeAnyLogonDeniesNoRestingOrder` is expected to fail.
- **Still open:** No fix can give that test's answer, the state of ClOrdID `a`: only the lost store had the ClOrdID, and the log has none. At best the gateway exits, and the test must then expect that.
  A copy from before the first start has no `store`, and so equals the documented remedy of moving it away.
- **Attempt:** For a copy that has a `store`, keep the time at which it last started with the unheld lane. At the lane's first Logon, search the feed from its firms' first order step for a later marker.
  It was written and compiled, but not run, and was dropped for these effects, found by reading:
  - Until the search, the store is unverified, so after a reboot one unused lane stops the markers of all others. Without that rule, the copy's markers [block the latest store](old-copy-blocks-latest-store.md).
  - The copy serves other lanes until a firm of the used one logs on, and exits only then, when neither store is complete.
  - If other programs have used the lane, a correct store's first Logon waits for a replay of all that history, and fails if no archive has it.
- **Left to try:** A store that has held no lane searches all its lanes before any Logon. One missing key or archive would then stop the whole gateway.
