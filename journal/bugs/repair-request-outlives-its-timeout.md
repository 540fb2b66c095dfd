# A repair request stayed valid for twice its timeout

- **Found by:** an independent model tester, from reading. It was not shown on real processes.
- **Symptom:** A request that was delayed in the socket and then by a blocked flush could empty a replica after the sequencer had asked another one to repair.
- **Cause:** The endpoint and the flush thread each allowed ten election timeouts, while the sequencer waits for ten in total.
- **Fix:** Both count from the send time of the heartbeat before the request. No message changed.
- **Cost:** A request whose delays add up to ten election timeouts is dropped, and the sequencer asks again.
- **Test:** `DiskVoterStorageTest.delaysOfARepairRequestInTheNetworkAndTheFlushThreadAddUp`, which fails with the fix taken out.
