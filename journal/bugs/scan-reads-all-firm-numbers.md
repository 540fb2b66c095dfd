# After one `firm add`, each scan for cancel on disconnect read all 4,096 firm numbers

- **Found by:** the simulator, with seeds 1552 and 2019 of 0476509, as `NO_PROGRESS`.
- **Symptom:** With a preemption after every 500 memory reads, a cycle of the replication thread took milliseconds. It fell behind its connections, which the replicas then closed. It was not seen on real processes.
- **Cause:** Added firms can have any number, so the scan read the session record for each number.
- **Fix:** It reads a number without a firm only at a new request.
- **Test:** `DisconnectMonitorTest`, which failed before the fix.
