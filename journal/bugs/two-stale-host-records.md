# Two replicas that returned to their old hosts lost final steps

- **Finder:** a model review of the [host record](two-rollbacks-lose-final-step.md).
- **Effect:** Replicas 0 and 1 ran on other hosts, made steps final with replica 2, and returned with their old directories to hosts that had not rebooted. Their records matched, so four replicas elected without replica 2 and without those steps.
- **Cause:** Nothing on the old host changes while the replica runs elsewhere, so only its peers can know.
- **Fix:** Fencing tokens. Before a replica without a current record becomes synced, three others store a new token in their records: through the confirmation round, or through heartbeats once its rejoin block is final. A verified replica that was last synced under an older token counts as a possible rollback.
  Rejected: to count any two verified replicas, or any two that lag, as rollbacks. Both stop a cluster with one dead host after plain process restarts.
  **Cost:** a rejoin after a reboot or a wipe takes one more heartbeat and round trip. Two replicas that were both unsynced at such a rejoin need all five for an election. Replication messages are version 6.
  **No fix** if two hosts are rolled back together with their memory: they equal two replicas that were only stopped.
- **Test:** `HostMoveTest`, seen to fail before the fix. The Spin option `HOST_MOVES` and its planted variants. The earlier expected failure forged its records, so it is now `RollbackTest.twoHostsThatAreRolledBackWithTheirMemoryLoseNoStep`.
- **Reproduction:** On real processes, with a moved record file for each host, `85dd046` lost five final orders. The fixed build waits for replica 2.
