# A running exporter omits an added server

- **Found by:** an independent model tester.
- **Symptom:** `novara metrics` has no series for a server that `member add` has put on its host.
- **Cause:** It reads the cluster file once. The member list, which it reads again, can only remove a server.
- **Fix:** It reads the cluster file every 2 s, and keeps the last valid content.
- **Test:** `AddedServerMetricsTest.runningExporterServesAnAddedGateway` was an expected failure.
