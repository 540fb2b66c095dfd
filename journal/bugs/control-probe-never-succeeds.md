# A command did not notice the end of a partition

- **Found by:** reading [the reachability probe](cancel-after-healed-partition.md).
- **Symptom:** `resume` ended 6.1 s after a partition of 14 s.
- **Cause:** `ControlClient` did not pass new connections to its sessions, so no probe succeeded.
- **Fix:** It passes them, as the sequencers and guards do. The same run then took 1.0 s.
- **Test:** `ReplicaSessionTest.controlClientReplacesASilentConnectionOnceTheReplicaIsReachable`, which fails without the fix.
