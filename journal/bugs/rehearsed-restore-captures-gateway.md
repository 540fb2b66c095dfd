# A rehearsed restore stopped the live gateway

- **Found by:** an independent model tester, in 2 of 2 runs.
- **Symptom:** A restored sequencer, whose cluster file named only loopback addresses, connected to a live gateway that had once moved. That gateway preferred its higher epoch, and ended all sessions.
- **Cause:** The ingress took the listed address of each moved gateway, whatever the cluster file said.
- **Fix:** A gateway of the cluster file has that file's address, which is redirected only if it is a former one, as for a replica.
- **Cost:** None.
- **Test:** `GatewayLinkTest.listedAddressAppliesOnlyToAGatewayThatTheClusterFileLacks`.

## It still captured a gateway that its cluster file lacked

- **Symptom:** The rehearsal's sequencer connected to the listed address of an added gateway, or to a live address that its file had kept.
- **Cause:** A gateway preferred the highest epoch, and a restore's epochs are above all earlier ones. The keys do not tell the two venues apart.
- **Fix:** A sequencer states its incarnation in each `Status`. A gateway asks its replicas for theirs whenever an active sequencer is not known to have it, and ignores the others' epochs and decisions to cancel.
- **Rejected:** The restore id, which only replicas and sequencers see. To keep the first incarnation that a gateway has seen would fail after a forced election, and at a start during the rehearsal. To accept no sequencer before the replicas' answer would make every start wait for them.
- **Cost:** One query at a gateway's start, and two a second during a rehearsal. After a forced election, a running gateway needs one before its first bind. A gateway that starts during a rehearsal can prefer its sequencer until the answer. No bind completes there, because that needs the feed to reach the fence.
- **Test:** `IncarnationMonitorTest`.
