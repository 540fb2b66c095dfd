# A damaged replica whose votes always lagged was never repaired

- **Finder:** reading.
- **Effect:** Under steady load, a replica whose flushes took longer than an election timeout stayed `damaged`.
- **Cause:** The sequencer asked only a replica without lag, because one with a blocked flush would act at an unknown time.
- **Fix:** It also asks a lagging one whose vote is not overdue, if the four others vote without lag and need no repair.
- **Test:** `ProgressTest.aLaggingReplicaIsRepairedIfItStillVotesAndAllOthersKeepUp`, seen to fail before the fix. Not shown on real processes.
