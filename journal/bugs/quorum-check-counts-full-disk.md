# `member replace` counted a replica that did not vote

- **Found by:** an independent model tester.
- **Symptom:** With one replica down and one disk full, the command took one of the three voters, and the venue stopped.
- **Cause:** A replica stays synced while its disk is full or hung.
- **Fix:** The command logs a neutral step, which three other replicas must flush.
- **Cost:** One step in the log for each such command.
- **Test:** `AbsenceCheckTest.syncedReplicaCountsOnlyOnceItHasFlushedANewStep`.
