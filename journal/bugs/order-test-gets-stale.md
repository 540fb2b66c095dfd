# An order test failed on an overloaded machine with `stale`

- **Found by:** one run of `FixOrderTest.deliversReportsOnceAcrossReconnectsAndResets`.
- **Cause:** The test was wrong. It sends 300 orders at once, and the gateway rightly rejected those that had waited over 5 s behind the others.
- **Fix:** These orders have a SendingTime 100 s ahead, so that wait adds no age. The orders and the assertions are the same.
  A real gateway that was stopped for 6 s accepted such an order, and rejected one with the true time. The class's other orders still need an answer within 5 s.
