# Cancel on disconnect fired after a partition that was shorter than its timeout

- **Finder:** an independent model tester of the core.
- **Effect:** A partition of 4 s canceled the orders of a polling client whose timeout was 6 s.
- **Cause:** The poll reports waited for TCP's retransmission back-off, which can double a partition. A silent connection was replaced only after 20 election timeouts.
- **Fix:** After every two election timeouts of silence, or 250 ms if that is longer, `ReachabilityProbe` tries a second handshake. If it succeeds while the connection is still silent, the session reconnects.
  **Cost:** One connection attempt at that interval for each silent replica. A link on which one frame takes longer than that interval and a handshake is reconnected.
- **Rejected:** Closing the connection without a probe. Paused replicas would then give their pre-votes when they resume.
- **Test:** `ReplicaSessionTest`; two of its three cases fail with the probe disabled.
- **Reproduction:** On real processes, the host heard the replicas 2.6 to 2.9 s after the partition, and 3 of 5 runs canceled. It now takes 1.0 to 1.1 s, and none of 5 did.
  Pauses of three and five replicas caused no election.
