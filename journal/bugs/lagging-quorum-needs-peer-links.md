# A quorum with a lagging replica needs links between the replicas (open)

- **Found by:** an independent model tester.
- **Symptom:** The sequencer reaches three running replicas. One of them lags and cannot reach its peers, so the venue stays stopped.
- **Cause, from reading:** A replica that is more than 4 MiB behind fetches blocks only from its peers.
- **Option, not yet tried:** Let the sequencer relay those blocks.
- **Test:** There is none.
