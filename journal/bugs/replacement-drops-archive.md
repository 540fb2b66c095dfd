# Replacing the replicas dropped every pruned step

- **Found by:** an independent model tester.
- **Symptom:** After three replacements by the runbook, a pruned step had no certificate. After five, no replica had it. `status` was healthy throughout.
- **Cause:** Peers sent only the blocks of their logs.
- **Fix:** A replica [copies its peers' archives](../archive-backfill.md), and is `backfilling` until then.
- **Cost:** A replacement takes as long as the archives need at 48 MiB/s, and needs their space. Four new messages. It votes as early as before.
- **Test:** `ArchiveBackfillScenarioTest.replacingEveryDiskAfterAPruneLosesNoBlock`, `copyWaitsForTheOnlyPeerThatHasTheOldestBlocks` and `copySurvivesAKillAPowerLossOrAFullDisk`. They fail without the copy.
