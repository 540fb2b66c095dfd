# A running replica of an earlier restore blocked every control command

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** `halt` and `key revoke` timed out, and `book` printed the lost history.
- **Cause:** The command took the highest epoch of any one replica, and that replica left the synced state only for a higher epoch.
- **Fix:** A command uses only an epoch that three replicas serve. A replica that refuses a sequencer of its own or a later generation is no longer synced.
- **Test:** `IncarnationTest.runningReplicaOfAnEarlierRestoreIsNotSyncedAndMisleadsNoOperator`. It fails with the fix reverted.
- **Reproduction:** Holds with a copy that resumes the old replica before the first election, which now needs all five.
