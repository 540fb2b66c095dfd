# The notices of another program's order had a wrong LeavesQty

- **Found by:** an independent model tester.
- **Symptom:** With 7002=Y, each partial fill of a binary client's order was announced as a complete one.
- **Cause:** The notice looked only among the FIX orders, and otherwise made a placeholder from the event.
- **Fix:** The notice and the report find the order by `ResultHandler.getOrder`.
- **Cost:** None.
- **Test:** `TakeoverTest.aNoticeOfAnotherProgramsOrderHasItsStateBeforeTheFill`.
