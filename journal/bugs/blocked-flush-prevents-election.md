# A replica with a blocked flush prevented the election that two restarted ones need

- **Finder:** an independent model tester of storage and recovery.
- **Effect:** Every request was BUSY for as long as the flush blocked.
- **Cause:** The replica counted as synced while its network thread sent statuses.
- **Fix:** A replica whose vote is ten election timeouts overdue does not count when the sequencer decides to elect itself again. If the votes stop for 80 more while a replica is absent, it also stops its heartbeats, so that a standby with more links can take over.
- **Test:** `ProgressTest.aReplicaWithABlockedFlushPreventsNoElection` and `aStandbyReplacesASequencerWhoseThirdReplicaHasABlockedFlush`. Both fail with the fix reverted.
- **Reproduction:** Holds on real processes.
