# A copy from before any Logon served a lane that was added after it

- **Found by:** a model, by reading. An independent model tester showed it on real processes with a store of 0.4.0, in 2 of 2 runs.
- **Symptom:** After a reboot, the copy answered the cancel of a resting order on that lane with `unknown_order`.
- **Cause:** The store had positions only for its own lanes, so [the search for markers](old-copy-before-first-logon.md) omitted the new one.
- **Fix:** It also keeps one for each lane that no gateway has. A store of 0.4.0 searches every lane if the cluster has one gateway.
  Cost: if another gateway has served such a lane in between, the latest, unused store exits when it gets the lane at a reboot. It must first start once without the lane, as its error says.
  An independent model tester showed that on real processes. The two stores are equal, and the wrong answer is worse, so `UnheldLanesTest.theLatestStoreGetsARetiredGatewaysLaneAtAReboot` and `aStoreOfRelease4SearchesNoLaneThatItNeverHad` are expected to fail.
- **Test:** `GatewayRestartTest.theLogExposesAnUnusedCopyFromBeforeALaneWasAdded`, on real processes, which failed before the fix, and `UnheldLanesTest.theOnlyGatewaysStoreOfRelease4SearchesEveryLane`.
- **Still open:** A lane that another gateway had is not searched: `theLogExposesAnUnusedCopyFromBeforeALaneWasMoved` is expected to fail. Only a marker that names its store, which is a new format, could tell the two gateways apart.
- **Failed attempt:** Positions for all lanes. On real processes, the latest store then exited when a lane was moved to it at a reboot.
