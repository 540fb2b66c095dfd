# An order test failed on an overloaded machine with `stale`

- **Found by:** one run of `FixOrderTest.deliversReportsOnceAcrossReconnectsAndResets`, with two test processes on four CPUs and a load average of about 105.
- **Cause:** The test sends 300 orders at once, and the gateway rightly rejected those that had waited over 5 s behind the others.
- **Attempt:** A SendingTime 100 s ahead removed that dependence. An independent model reviewer found it weaker, because an overstated age would then pass.
- **Fix:** The burst goes through a gateway with a manual clock, with the same assertions. `SessionTimingTest.anOrderOfABurstIsStaleOnlyAfterFiveSecondsInTheQueue` checks the exact ages of 300 queued orders, and `stale` 1 ms after the limit.
