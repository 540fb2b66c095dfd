# A forced election did not wait for the surviving disks

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** Three empty replicas elected, and the venue restarted from step 0.
- **Cause:** Any three replicas sufficed, and those with a log listen last.
- **Fix:** A forced election needs all five, and refuses if none has a log. A replica that refuses an epoch names the steps of which it may hold the only copy.
- **Test:** `ForcedElectionTest.waitsForEveryReplica`. It fails with the fix reverted. It replaces two tests of `ElectionTest` that forced an election from three replicas.
- **Reproduction:** Holds on real processes.
