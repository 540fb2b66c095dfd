# `trades` omitted the labels of a firm that had used a large id

- **Found by:** an independent model tester.
- **Symptom:** After one binary order with the time in nanoseconds as its id, the firm's FIX orders had no labels in any range that began after their entry.
- **Cause:** The command took an id for a time in microseconds, and concluded that the order was from the future.
- **Fix:** It [reads no time from an id](../trade-labels.md).
- **Cost:** None for FIX orders.
- **Test:** `TradeLabelsTest.everyRangeHasTheLabelsOfTheReports`.
