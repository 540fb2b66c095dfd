# The exporter grew by up to 100 MB a minute

- **Found by:** an independent model tester. It reached 1.9 GB in 17 minutes.
- **Symptom:** The resident memory of `novara metrics` grew on a host with `operator.key`.
- **Cause:** Each evaluation of `status` created a network with 24 MiB of direct buffers, which only a collection frees.
- **Fix:** The exporter keeps its readers until the cluster file or `operator.key` changes. Their networks have a monitor's smaller buffers.
- **Cost:** The exporter stays connected to the replicas' feed ports.
- **Test:** `RepeatedStatusReaderTest`.
