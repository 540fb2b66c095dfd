# A replaced sequencer host that had returned kept the lead without any client

- **Finder:** an independent model tester of the core.
- **Effect:** After one handover, the replacement's clients got only BUSY until the old host was stopped.
- **Cause:** Reports were stored by sequencer index, so the two processes of an index overwrote each other's, and the replicas dropped those with the leader's key.
- **Fix:** Each index has two slots, told apart by the lane directory, and both are relayed. A standby also stops watching a local process once another host reports that epoch.
- **Test:** `ProgressTest.aReplacedHostThatLeadsHandsOverToTheHostWithClients`, seen to fail without the fix.
- **Reproduction:** Holds on real processes.
