# A running exporter omits an added server (open)

- **Found by:** an independent model tester.
- **Symptom:** `novara metrics` has no series for a server that `member add` has put on its host.
- **Cause, from reading:** It reads the cluster file once. The member list, which it reads again, can only remove a server.
- **Option, not yet tried:** Derive the local servers from both files at each scrape.
- **Test:** `AddedServerMetricsTest.runningExporterServesAnAddedGateway` is expected to fail.
