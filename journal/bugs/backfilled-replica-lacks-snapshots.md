# A backfilled replica had no snapshot among its old steps

- **Found by:** an independent model tester, by reading.
- **Symptom:** Each replay of such a step started at the log's first block, and `trades --directory` read them on one thread.
- **Cause:** The [backfill](../backfill.md) fetched only blocks.
- **Fix:** It then asks each peer once for its snapshots among those blocks, from the oldest on, with the existing fetch request.
- **Limit:** A restart during that pass leaves the remaining snapshots out, which costs only time in a replay.
- **Cost:** The transfer and the space of those snapshots, about a tenth of the log.
- **Test:** `BackfillScenarioTest.backfilledReplicaGetsSnapshotsAmongTheOldBlocks`, which fails without the fix.
