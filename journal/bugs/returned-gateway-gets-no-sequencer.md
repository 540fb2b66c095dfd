# No sequencer connected to a gateway that was brought back

- **Found by:** an independent model tester, in 2 of 2 runs.
- **Symptom:** After `member remove` and `member replace` of a gateway at its original address, no order through it was applied.
- **Cause:** The removal cleared the link's address, and the list has no address of a gateway that has never moved.
- **Fix:** `GatewayLink.selectAddress` derives the address anew from the cluster file and each list.
- **Cost:** None.
- **Test:** `GatewayLinkTest.gatewayThatReturnsWithoutAMoveHasItsConfiguredAddress`.
