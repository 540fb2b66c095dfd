# A quorum with a lagging replica needed links between the replicas

- **Found by:** an independent model tester.
- **Symptom:** The sequencer reached three running replicas. One of them lagged and could not reach its peers, so the venue stayed stopped, and no log named the cause.
- **Cause:** A replica that is more than 4 MiB behind fetched blocks only from its peers.
- **Fix:** Once all four peers have failed and one was unreachable, the replica logs that, and sends its fetch requests to the active sequencer. `FetchRelay` forwards each to another replica, which sees an ordinary request of that sequencer.
  A sequencer gets the newest snapshot, not the oldest, so a relayed one never counts as a prune: the replica backfills once it reaches its peers.

| Option | Result |
|---|---|
| Stream from the sequencer's 32 MiB | Rejected by reasoning: it only moves the limit. |
| Relay only while finality waits | Rejected by reasoning: the lag would grow until the outage, which then lasts for the whole catch-up. |
| Relay whenever the peers have failed | Chosen. |

- **Cost:** None while a peer supplies the blocks. Otherwise the responses of 256 KiB pass the sequencer's replication thread, and delay the source's votes.
- **Test:** `RelayScenarioTest`, whose three cases make no progress without the relay.
- **Reproduction:** Holds on real processes.
