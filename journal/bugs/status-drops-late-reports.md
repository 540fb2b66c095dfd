# `status` dropped the relayed faults if the replication ports answered late

- **Found by:** an independent model tester, by reading.
- **Symptom:** On another host than the sequencers' and gateways', `status` could be HEALTHY despite their faults.
- **Cause:** Without an answer from a replication port within a second, every process of another host counted as `remote`, and only an outage caused a second query.
- **Fix:** The command and the exporter then ask again with the longer timeout too.
- **Cost:** 8 s on a host whose packets to those ports are dropped. There the faults stay unknown, as [monitoring](../../docs/monitoring.md#status) says.
- **Test:** `OperationsTest.statusAsksAgainIfNoReplicationPortAnswersInTime`.
