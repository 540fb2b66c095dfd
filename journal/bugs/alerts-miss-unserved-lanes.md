# No alert fires while another host's lead blocks all lane clients (open)

- **Found by:** an independent model tester.
- **Symptom:** Every lane client gets BUSY, and only `status` says so.
- **Cause, from reading:** The alert rules read the leader's counters, and the leader sees none of those requests.
- **Option, not yet tried:** Export the verdict of `status`, and alert on that.
- **Test:** `MonitoringFilesTest.unservedLaneClientsRaiseACriticalAlert` is expected to fail.
