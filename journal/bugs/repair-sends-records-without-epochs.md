# A replica under repair made a client report a history divergence

- **Found by:** the simulator's seed 4417, on e934954. It was not run on real processes.
- **Symptom:** After a forced election that lost nothing, a client threw `HistoryDivergedException`.
- **Cause:** A repair cut the replica's log just after a subscription began. The log then had no final epoch to announce, but the live ring still had its records, which were sent.
  The next replica announced the new incarnation at a step that the client had already received.
- **Fix:** No record is sent while the log ends before the voter's final step. It costs two comparisons for each message.
- **Failed attempt:** Remembering the count of epochs from before the cut. The server reads it only while it has a subscriber.
- **Test:** `SimulationTest.replicaUnderRepairSendsNoRecordOfAnUnannouncedEpoch` runs that seed, which failed before the fix.
