# A replaced sequencer host that returned disconnected its replacement without end

- **Finder:** an independent model tester of storage and recovery.
- **Effect:** Most requests were BUSY, and no log line named the cause.
- **Cause:** A replica closed the earlier connection of the same key.
- **Fix:** It closes only a silent one. Epochs fence the second process, which becomes a standby. The replica logs that two processes use the key. Refusing its connections was rejected: it would never learn that its epoch has ended.
- **Test:** `ProgressTest.aSecondProcessWithTheKeyOfTheActiveSequencerDisturbsNothing`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
