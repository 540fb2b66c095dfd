# A drop copy priced binary orders in the wrong tick size

- **Found by:** an independent model tester.
- **Symptom:** After a change of `tick_size` from 1 to 0.01, a new trade had LastPx 100 in the drop copy and 1 in the counterparty's report. Earlier trades of binary orders had the new size.
- **Cause:** Only FIX sessions recorded a size, by ranges of ids. The drop copy took each id in such a range for a FIX order's, and gave any other the configured size.
- **Fix:** The size is [in the log](../tick-size.md), and each order has that of the step that entered it. The ranges remain only for steps of protocol version 1, which have no other record.
- **Cost:** One query of the replicas at each Logon of a drop copy.
- **Test:** `DropCopySessionTest.aBinaryIdThatContinuesTheFixOrdersHasTheNewTickSize`, `anOrderHasTheTickSizeOfTheStepThatEnteredIt` and `theTradesOfBinaryOrdersKeepTheirTickSize`; `TickSizeChangeTest.aForeignOrderKeepsTheTickSizeOfItsStep`.
