# A snapshot of a deep book delayed the feed and FIX for 30 s

- **Found by:** An independent model tester, with 15.9M resting orders and 1M requests a second.
- **Symptom:** During each snapshot, the replica applied steps at a third of real time for 30 s. FIX orders waited 12 to 40 s, and nearly all got `busy`.
- **Cause:** The applier applied one block for each part of the snapshot. A block arrived each millisecond, but a part with its flush took 3 to 4 ms.
- **Fix:** The applier copies the book, and the thread `snapshot-writer` encodes and writes the copy. Before the applier reloads its book, it cancels that work and waits for its end, so an older snapshot never replaces the position of a peer's.
- **Cost:** One more thread in each replica, which wakes every 5 ms. The applier still pauses for the copy. The simulator runs both agents on one thread, so that its seeds keep their schedules.
- **Test:** `ApplierTest.blockedSnapshotFlushDelaysNoBlockOrRecord` and `snapshotInProgressDoesNotReplaceThePositionOfAPeerSnapshot`.
