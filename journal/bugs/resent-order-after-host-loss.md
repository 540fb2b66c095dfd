# A resent order executed again after the loss of the gateway's host

- **Found by:** an independent model tester of this release's fixes.
- **Symptom:** With `store` and both markers gone, an order with PossResend traded a second time.
- **Cause:** Only the markers told a new store that it had a predecessor.
- **Fix:** Before a store first holds a lane, it asks the replicas which of its firms have had requests. Those count as having forgotten ClOrdIDs.
  Doing so for every firm of a new store would refuse the resent orders that FIX 4.4 test case 19b executes. Cost: a lane's first Logon waits for
  these queries.
- **Test:** `GatewayRestartTest.theLogExposesAnOldCopyOfTheWholeDirectory`, at its end. It was not run on the old code.
- **Reproduction:** It passes.
