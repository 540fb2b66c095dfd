# A healthy standby fell 100M steps behind

- **Found by:** an independent model tester.
- **Symptom:** That happened in two of six opens, and a failover then took up to 2.7 s.
- **Cause, from reading:** The limit ended when the standby reported no progress for 5 ms, as one does that waits for a saturated replica. Beyond that replica's tail of about 10M steps, each fetch then also needed its disk.
- **Fix:** A standby counts as stopped only after twice its longest recent interval. Between its reports, admission is paced at its measured rate, and the share falls to a half as the lag grows.
- **Not shown:** The fault was intermittent, and the six opens were not repeated.
- **Test:** `StandbyLagLimitTest.aStandbyThatAdvancesEveryTwentyMillisecondsHasABoundedLag`.
