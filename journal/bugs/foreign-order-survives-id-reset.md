# After a reset of ids, a FIX report had the price and fills of an earlier order

- **Found by:** an independent model tester.
- **Symptom:** A binary client left an order resting, and sent over 10,000 further requests. After `firm reset-ids`, its new order had the same id and remaining quantity. The FIX report of its first fill had the earlier order's Price, OrderQty, CumQty and AvgPx.
- **Cause:** Beyond that limit, the firm's queue omits the events of other programs' orders, so the reset removed no stored order. The next Logon kept each stored order whose id and quantity equalled those of a resting one.
- **Fix:** Before such a reset is reported, the owner deletes all stored orders of other programs, in pages.
- **Rejected:** Comparing price and side too would still keep an order's fills if those were equal. Deleting after the step needs a stored mark, because an owner can be lost between two pages.
- **Cost:** One commit for each 1,024 stored orders.
- **Test:** `TakeoverTest.aResetOfIdsEndsTheOrdersOfAnotherProgramThatExceedsTheLimit`
