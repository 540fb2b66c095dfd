# No alert fires while another host's lead blocks all lane clients

- **Found by:** an independent model tester.
- **Symptom:** Every lane client gets BUSY, and only `status` says so.
- **Cause:** The alert rules read the leader's counters, and the leader sees none of those requests.
- **Fix:** `NovaraUnservedLanes` reads the lanes of the other hosts. `NovaraUnavailable` also follows the result of `status`, which the exporter serves.
- **Cost:** An exporter with `operator.key` connects to each replica twice in 5 s.
- **Test:** `MonitoringFilesTest.eachFaultRaisesExactlyItsCriticalAlerts` has the case, which was an expected failure.
