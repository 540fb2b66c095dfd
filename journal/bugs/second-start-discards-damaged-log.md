# A second start discarded a log whose damage the first had deferred

- **Finder:** an independent model tester of storage and recovery.
- **Effect:** Three replicas with one flipped bit each became empty, and no sequencer was elected.
- **Cause:** Each start closes a segment, and a defect in a closed segment counted as reaching its end, which was not final.
- **Fix:** The scan continues at the next group there too.
- **Test:** `DamageTest.aSecondStartKeepsALogWithDamagedFinalBlocksAndAnUnfinalizedEnd`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
