# A rehearsed restore stopped the live gateway

- **Found by:** an independent model tester, in 2 of 2 runs.
- **Symptom:** A restored sequencer, whose cluster file named only loopback addresses, connected to a live gateway that had once moved. That gateway preferred its higher epoch, and ended all sessions.
- **Cause:** The ingress took the listed address of each moved gateway, whatever the cluster file said.
- **Fix:** A gateway of the cluster file has that file's address, which is redirected only if it is a former one, as for a replica.
- **Still open:** A sequencer connects to the listed address of an added gateway that its cluster file lacks, so the file of a rehearsal needs a table for every gateway.
- **Cost:** None.
- **Test:** `GatewayLinkTest.listedAddressAppliesOnlyToAGatewayThatTheClusterFileLacks`.
