# A detached lane showed only on its sequencer's host

- **Found by:** an independent model tester, by reading.
- **Symptom:** On any other host, `status` was HEALTHY while a lane's firms got only BUSY.
- **Cause:** The sequencer's report did not have the detached lanes.
- **Fix:** It has them in an appended field.
- **Cost:** 8 bytes in each report.
- **Test:** `StatusAgreementTest` and `ClusterObserverTest.replicasRelayTheDetachedLanesAndANetworkSender`.
