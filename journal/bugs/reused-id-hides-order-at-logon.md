# After a reset of ids, a partial fill of a binary order was reported as complete

- **Found by:** an independent model tester.
- **Symptom:** A gateway was killed while a Logon copied the firm's binary orders. Order 1 then traded 4 of 10, `firm reset-ids` ran, and a new order got the id 1. The next Logon reported the fill with OrdStatus 2 and LeavesQty 0.
- **Cause:** `OrderReconstruction` derives the earlier orders from a later query, and dropped each id that a later step had entered. After a reset, that id can name an earlier order too.
- **Fix:** A reset cancels every earlier order with an event, so the reconstruction ends with that step, and ignores the pages that the replicas have answered from then on.
- **Cost:** None.
- **Test:** `OrderReconstructionTest.anOrderAfterAResetOfIdsDoesNotReplaceAnOlderOneWithItsId` and `onlyThePagesBeforeAResetOfIdsHaveOlderOrders`. Both failed before the fix.
- **Reproduction:** The tester's script passes with the fix.
