# A rolling change of the election timeout caused continuous elections

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** 193 answered results were revoked without any fault.
- **Cause:** Each side judged the other's messages by its own timeout.
- **Fix:** `ElectionRequest`, `Join` and `ReplicaStatus` carry the timeout of their sender, and the receiver uses the longer one.
- **Test:** `ProgressTest.replicasWithAShorterElectionTimeoutKeepTheirSequencer` and `replicasWithALongerElectionTimeoutStayPresent`. They fail with the fix reverted.
- **Reproduction:** Holds on real processes.
