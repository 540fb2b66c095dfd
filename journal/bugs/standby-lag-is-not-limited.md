# A healthy standby falls 100M steps behind (open)

- **Found by:** an independent model tester.
- **Symptom:** That happened in two of six opens, and a failover then took up to 2.7 s.
- **Cause, from reading:** It is not confirmed. `StandbyLagLimit` ends the limit when the standby reports no progress for 5 ms, as one that waits for a saturated replica would.
- **Option, not yet tried:** Keep a limit while the standby is present.
- **Test:** `StandbyLagLimitTest.aStandbyThatAdvancesEveryTwentyMillisecondsHasABoundedLag` is expected to fail.
