# An old copy of the gateway could lack 10 s of orders

- **Found by:** a model, by reading.
- **Symptom:** After a reboot and a restore of the directory, the gateway did not know those orders, and executed one that the firm resent with PossResend again.
- **Cause:** Requests logged a marker only every 10 s, because each took a rate token, and none while the marker's firm always had a request waiting.
- **Fix:** Requests count like fills: a marker follows within a second. A cancel with id 1 takes no token, so the choice of the idlest firm is gone. If a store
  that may be an old copy finds a request that it does not know, it refuses that firm's unknown orders with PossResend from then on. Cost: up to one rejected step a
  second for each lane that sends.
- **Test:** `GatewayRestartTest.aMarkerFollowsTheLastOrder`, `OrderIdentityTest.aResentOrderIsNotExecutedIfAnOldCopyMayLackIt` and
  `FirmGateTest.aCancelWithId1TakesNoToken`. Each fails without its fix.
- **Reproduction:** There is none.
