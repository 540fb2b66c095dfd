# `trades` lacked the Account of a repriced overnight order

- **Found by:** an independent model tester.
- **Symptom:** An order rested overnight, was repriced, and traded at once. The day's record had empty labels and no warning.
- **Cause:** The command took the book's id for the order's entry time. A replacement gives the order a new id, so the order seemed to be younger than the range.
- **Fix:** A [run of the log says whether it knows a label](../trade-labels.md), and the command reads earlier steps until it does.
- **Cost:** It reads back to the order's last commit, however long ago that was.
- **Test:** `FirmLabelsTest.replacementWithoutAnAccountNeedsTheOrder`.
