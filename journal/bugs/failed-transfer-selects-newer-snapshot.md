# One failed transfer made a replacement install a newer snapshot, and two failing peers prevented any

- **Finder:** a model review of [the previous fix](first-snapshot-after-peer-outage.md). An independent model tester of the core showed the second effect on real processes.
- **Effect:** After one interrupted transfer, or one that ended between two epochs, the replacement skipped steps that a running peer had. With two peers whose transfers always failed, it never caught up.
- **Cause:** A replica forgot an offer when it accepted it. The next peer's offer was then the oldest; or the two failing peers renewed their offers in turn, so that one always deferred the others.
- **Fix:** An offer defers newer ones until three transfers of it have failed, and then ranks last. A transfer that ends while the catch-up is paused does not count. **Cost:** up to two more transfers from each failing peer.
- **Test:** `SnapshotChoiceTest`; four of its five cases failed before the fix.
- **Reproduction:** With the large packets of two peers dropped and an election timeout of 200 ms, the replacement was still empty after 200 s. It is now synced after 64 s, which is six timeouts that double.
  The first form of the fix gave a failing peer further transfers, and was still empty after 90 s.
- **Unchanged:** A peer that does not answer has no offer, because a replica cannot wait for it. A slow transfer has no rate check: each chunk has a timeout, so it ends, and leaving it would skip steps for good.
