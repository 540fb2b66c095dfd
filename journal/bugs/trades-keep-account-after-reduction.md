# `trades` booked a fill to the old Account after a reduction

- **Found by:** an independent model tester.
- **Symptom:** A replacement lowered the total and named a new Account. If the order traded before the gateway's next commit, its report had the new Account and ClOrdID, and `trades` the old ones.
- **Cause:** Such a replacement is a `reduce`, which keeps the order's id. The command read only gateway records, and so could not tell whether a pending one had been applied.
- **Fix:** It also reads the firm's steps, and [changes the label at the accepted step](../trade-labels.md).
- **Cost:** `trades --directory` decodes the steps of FIX firms.
- **Test:** `FirmLabelsTest.reductionChangesTheLabelAtItsStep` and `TradeLabelsTest.everyRangeHasTheLabelsOfTheReports`. The audit now compares every row with the firm's reports.
