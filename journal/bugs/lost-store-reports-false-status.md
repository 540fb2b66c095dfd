# A gateway with a lost store omitted a fill, and reported a partial fill as Filled

- **Found by:** an independent model tester, on real processes.
- **Symptom:** An order of 10 rested when the `store` was lost. A fill of 2 before the firm's Logon was never reported, and a later fill of 3 had LeavesQty 0.
- **Cause:** A new store read a lane from the first Logon on, and made up an order of the fill's own quantity for each fill of an unknown order.
- **Fix:** At a lane's first Logon the gateway searches backwards for the last marker, derives the orders that rested there from a query and the steps in between, and reports the later steps with PossResend.
  It stores orders that it did not enter in a table of their own.
- **Cost:** A report that the lost store sent after its last marker is repeated, with PossResend and the same ExecID.
- **Remainder:** The log has no ClOrdID. CumQty omits the fills of an order whose entry precedes the steps that were read.
- **Tests:** `LostStoreTest` and `OrderReconstructionTest`.
