# A process in a frozen cgroup raised no alert

- **Found by:** an independent model tester, by reading.
- **Symptom:** After `systemctl freeze` or `docker pause`, the exporter kept serving `process_up` and `active` as 1. `status` called a frozen guard running.
- **Cause:** Both trusted the state in `/proc`, which shows a frozen process as sleeping.
- **Fix:** A process whose heartbeat in the counters file is over a second from the reader's clock, and does not change within 300 ms, is paused. The second condition keeps a clock that was set from counting.
- **Cost:** A scrape waits 300 ms for each frozen process.
- **Test:** `ProcessObservationTest.processWithoutHeartbeatsIsPaused`, which failed before the fix. It uses a counters file without a writer, and no real cgroup.
