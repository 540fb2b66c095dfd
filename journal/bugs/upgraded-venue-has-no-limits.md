# A venue of release 0.1.0 had no limits after an upgrade

- **Found by:** a model that tried the upgrade from 0.1.0.
- **Symptom:** Any quantity, notional, rate and price was accepted until the operator followed an upgrade step.
- **Cause:** Its cluster file has no `[limits]` table, and a missing key means no limit.
- **Fix:** A file without the table has the limits of a new one. Every later release writes the table, also for `--no-limits`. As before, only limits that the log has never set are logged.
- **Cost:** Such a venue starts to reject orders beyond those limits. An empty `[limits]` table keeps them off.
- **Test:** `UpgradeTest.clusterOfVersion1OpensWholeAndContinues`, on real processes, failed before the fix. `ClusterFileTest` covers the empty table.
