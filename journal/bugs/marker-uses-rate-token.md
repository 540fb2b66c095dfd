# The gateway's log marker used a firm's request rate

- **Found by:** an independent model tester of the clients.
- **Symptom:** A firm with a rate of 1 got `rate_limit` for each order.
- **Cause:** The marker was offered under that firm, directly before its order.
- **Fix:** The sequencer takes no token for a cancel with id 1. The first attempt offered it under the lane's idlest firm, which still took a token if
  all firms sent at their limits.
- **Test:** `FirmGateTest.aCancelWithId1TakesNoToken`. It fails with the fix taken out.
- **Reproduction:** It passes.
