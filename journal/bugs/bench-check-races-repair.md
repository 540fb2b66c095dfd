# `bench` called a log invalid while its replica repaired it

- **Finder:** the developers, with `bench --workload steady.toml` and the faults `wipe:replica1@500+200`, `rollback:replica3@1900+200`, `corrupt:replica0@3000+200` and `pause:sequencer@4000+300`, on a spinning cluster.
- **Effect:** In 2 of 4 runs of `77e8d31`, every result became final, but the check failed with "the log of replica0 is invalid: it ends at step 13924504, but is final to step 15082045".
- **Cause:** A replica with damaged final blocks [keeps its vote](old-damage-on-three-replicas-stops-cluster.md), and discards the blocks only once four others are synced. The check waited for just that moment, and then read the log that was being fetched again.
- **Fix:** The check also waits until no replica reports damage. It then verifies all five logs whole, as before. The workload, the faults and the timeout are unchanged.
- **Test:** `ReplicaProbeTest` fails if `isRepairPending` is always false. It does not cover the call in `HistoryCheck`.
- **Reproduction:** The same command passed 6 of 6 spinning runs of `77b8105` on an idle machine. `4f839d1` passed its six runs beside them too, so that machine restarts a replica too quickly to show the original outage.
