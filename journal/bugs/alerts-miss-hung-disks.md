# No alert fires while two replicas' disks hang (open)

- **Found by:** an independent model tester.
- **Symptom:** Prometheus counts five voters, although three are left.
- **Cause, from reading:** `synced_replicas` counts a replica that is present and synced, whether or not it flushes.
- **Option, not yet tried:** Count only replicas whose flushed step advances.
- **Test:** `MonitoringFilesTest.twoHungDisksRaiseNoSpareReplica` is expected to fail.
