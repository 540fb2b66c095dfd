# Cancel on disconnect could fire 0.3 finality bounds early

- **Found by:** the simulator, with seed 2816 on d7e6cd3.
- **Symptom:** The cancel was requested 14.86 ms after the client's last poll, with a timeout of 15 ms.
- **Cause:** A scan reads the clock before the heartbeat. After a preemption between the two, the next scan counted up to four intervals in which the client had polled. A report from another host counted likewise.
- **Fix:** The interval after a sign of life counts as one scan interval at most, which the margin covers.
- **Test:** `LaneClientTest.preemptedScanCountsNoTimeInWhichTheClientPolled`, which failed before the fix.
- **Reproduction:** The seed passes with the fix.
