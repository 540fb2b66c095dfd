# A repeated forced election started an empty log beside the surviving disk

- **Finder:** an independent model tester of the election fixes.
- **Effect:** The venue served from step 0, and the only disk with a log became `conflicting`.
- **Cause:** After an interrupted forced election, only the empty replicas had stored the next generation's promise. That generation was selected, and the survivor counted as a disk of an earlier incarnation.
- **Fix:** Among generations without steps, a forced election prefers the one whose members have the most steps. It also waits, and names the steps, while any replica of another incarnation has steps that it would omit.
- **Test:** `ForcedElectionTest.keepsTheSurvivorIfEmptyReplicasHavePromisedALaterGeneration`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
