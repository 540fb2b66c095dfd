# From another PID namespace, `status` reported a serving venue as stopped

- **Cause:** It looked the process id of each counters file up in its own `/proc`.
- **Fix:** Each process writes its PID namespace, and the time every 100 ms, to unused words of that file. A reader in another namespace takes a heartbeat of the last second as running.
- **Rejected:** A file lock. A paused process keeps it, and a process loses it when it closes any descriptor of that file.
- **Cost:** From another namespace, an exit shows up to a second late, and a paused process shows as `stopped`.
- **Test:** `CountersTest.heartbeatShowsAProcessOfAnotherNamespaceUntilItsTimeout`.
