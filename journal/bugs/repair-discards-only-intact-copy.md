# A repair discarded the only intact copy of a block

- **Found by:** an independent model tester.
- **Symptom:** One replica was damaged in an early block, and the other four in one later block. After the repairs, all five logs started behind both, `backup` succeeded without those steps, and `certificate` called them pruned.
- **Cause:** The replica with the lowest index was repaired first. It moved its log from the early block on to its archive, and with it the only intact copy of the later one. No peer read an archive, and the backfills then gave up.
- **Fix:** The replica with the latest damage is repaired first. A replica reports only its highest damaged block, so one with several can still cut a block that others need. The [search of the archives](../archive-backfill.md) then finds it.
- **Cost:** None.
- **Test:** `ReplicaScenarioTest.repairCutsNoLogBeforeTheOnlyIntactCopyOfABlock`, which made no progress before the fix.
- **Two backfills:** A repair can begin while two replicas backfill, and cut the only intact copy of a later block. The search of the archives finds it (`repairBesideTwoBackfillsLosesNoBlock`).
  Deferring the repair was rejected by reasoning: a backfill of a pruned log can need the snapshot that only the repair gives that replica back.
