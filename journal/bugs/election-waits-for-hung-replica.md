# An election waited for a hung replica although a healthy quorum had returned

- **Finder:** an independent model tester of the election fixes.
- **Effect:** The venue stayed down for 31 s.
- **Cause:** An election asked only the replicas that were connected at its start, and its [timeout had doubled](slow-flushes-prevent-election.md).
- **Fix:** Until its confirmation round, an election that is neither forced nor the first also asks a replica that connects. Such a replica also resets the timeout of the epoch-start block to ten election timeouts.
- **Test:** `ProgressTest.anElectionThatWaitsForABlockedFlushAsksReplicasThatReturn`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
