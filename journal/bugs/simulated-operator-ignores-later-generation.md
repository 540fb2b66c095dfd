# The simulator's operator ignored a disk of a later generation

- **Finder:** the simulator, with seed 1176 of 77b8105, as `NO_PROGRESS`.
- **Case:** A backup was restored, and had a forced election. It was restored again, one disk of the first restore came back, and the other four replicas restarted.
- **Cause:** The check, not the system. Those four equal old directories beside the survivor of a forced election, so the sequencers wait by rule, and name the replica.
  Since 04ced39 the simulated operator emptied such a disk only after the message for disputed steps, and not after this one.
- **Fix:** It acts on either message, and reads them at each check after its delay instead of once. It still empties only a disk of an earlier restore that a sequencer has named,
  and not beside three synced replicas, which must elect: an independent review showed that a planted bug passed without that condition.
- **Test:** `RestoreScenarioTest.diskOfAnEarlierRestoreWithAForcedElectionStopsElectionsUntilItIsEmptied`, which failed before the fix.
