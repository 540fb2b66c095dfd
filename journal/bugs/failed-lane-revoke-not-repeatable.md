# A `lane revoke` that a paused standby had failed could not be repeated

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** The repetition said "not granted", and `lane grant` succeeded while the standby still mapped the old files.
- **Cause:** The record of the ended grant was deleted before the wait for the sequencers.
- **Fix:** The record is deleted last. The first version also moved the key after the wait, which [left it valid](paused-standby-keeps-lane-key.md).
- **Test:** `LaneRevokeCommandsTest.laneRevokeThatAPausedStandbyDelaysBlocksAGrantUntilItIsRepeated`, seen to fail before the fix.
