# `status` was healthy although a gateway on the wildcard address had never started

- **Found by:** the model that made `status` see a local gateway on that address, by reading.
- **Symptom:** With two sequencer hosts, both showed it as `remote`, which does not count against health.
- **Cause:** Only a counters file told on which host such a gateway runs.
- **Fix:** Without that file, `status` connects to the gateway's port on the other sequencer hosts. If all refuse, it is `stopped`.
- **Failed attempt:** Taking the sequencers' reports of lane clients as evidence. On real processes, a gateway that no firm has used is the client of no lane.
- **Cost:** One TCP connection for each such `status`. A firewall that drops it delays the command by its timeout, and one that rejects it makes the gateway look stopped: name its host then.
- **Test:** `ProcessObservationTest.gatewayOnTheWildcardAddressIsStoppedUnlessASequencerHostMayRunIt`, extended with the fix.
