# After the removal of a host's first sequencer, a polling client's orders were canceled

- **Found by:** an independent model tester.
- **Symptom:** The host's other sequencer died, and the leader on another host canceled the orders of a client that kept polling.
- **Cause:** The guard reported polls and exits only with the key of its first sequencer, which the removal had revoked.
- **Fix:** It reports with the key of each sequencer of its lanes. The sequencers discard the copies.
- **Cost:** Five more connections and one more copy of each report for a second sequencer on the host.
- **Test:** `MonitorKeysTest`, which fails if only the first key is loaded.
