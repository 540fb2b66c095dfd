# A drop copy priced binary orders in the wrong tick size

- **Found by:** an independent model tester.
- **Symptom:** After a change of `tick_size` from 1 to 0.01, a new trade had LastPx 100 in the drop copy and 1 in the counterparty's report. Earlier trades of binary orders had the new size.
- **Cause:** Only FIX sessions recorded a size, by ranges of ids. The drop copy took each id in such a range for a FIX order's, and gave any other the configured size.
- **Fix:** The size is [in the log](../tick-size.md), and each order has that of the step that entered it. The ranges remain only for steps of protocol version 1, which have no other record.
- **Cost:** One query of the replicas at each Logon of a drop copy.
- **Test:** `DropCopySessionTest.aBinaryIdThatContinuesTheFixOrdersHasTheNewTickSize`, `anOrderHasTheTickSizeOfTheStepThatEnteredIt` and `theTradesOfBinaryOrdersKeepTheirTickSize`; `TickSizeChangeTest.aForeignOrderKeepsTheTickSizeOfItsStep`.
- **Still open:** A change before `upgrade finish` gives the earlier trades of binary orders the new size. `theTradesOfBinaryOrdersKeepTheirTickSizeBeforeTheUpgradeIsFinished` is expected to fail.
- **Why the stored data cannot fix it:** Under protocol version 1, a venue that changed from 1 to 0.5 and one that always had 0.5 can have equal logs, caches and cluster files. They need different prices, and only the first a refusal. These refusals were considered, and none was built:

  | The former size comes from | Why not |
  |---|---|
  | The sizes that FIX firms have stored | A venue of binary clients has none. A firm that has not logged on since a change under release 0.6.0 has an old one, which would block that venue's upgrade. |
  | The sequencer's memory of the gateways' links | A restart of the sequencers ends the refusal without a notice, and gateways of release 0.6.0 state no size. |
  | A new file in each gateway's directory | It is a new stored format. It would also miss a change under release 0.6.0, or at the first start of this release. |
