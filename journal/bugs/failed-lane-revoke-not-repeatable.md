# A `lane revoke` that a paused standby had failed could not be repeated

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** The repetition said "not granted", and `lane grant` succeeded while the standby still mapped the old files.
- **Cause:** The record of the ended grant was deleted before the wait for the sequencers.
- **Fix:** The wait comes first, then the key, then the deletion. With the key first, a repetition would replace it again, and so revoke the other hosts' copy.
  The cost: the key stays valid until the repetition, as the error says. `key revoke --lane` ends it at once.
- **Test:** `IsolationCommandsTest.laneRevokeThatAPausedStandbyDelaysBlocksAGrantUntilItIsRepeated`, seen to fail before the fix.
