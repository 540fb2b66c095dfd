# A cluster file with different symbols was accepted

- **Found by:** an independent model tester.
- **Symptom:** With `symbol` in one gateway's table only, the other gateway rejected a firm's cancels and orders after a failover.
- **Cause:** The tables were compared in `tick_size` and `currency`, but not in `symbol`.
- **Fix:** Such a file is refused.
- **Cost:** An operator must make the tables equal before the upgrade.
- **Test:** `ClusterFileTest`, in the test of the gateways' instrument.
