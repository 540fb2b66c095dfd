# Slow readers of old steps starved a recent subscription

- **Found by:** an independent model tester.
- **Symptom:** A subscription just outside the live ring got no steps while others read old ones slowly.
- **Cause:** `ReplayScheduler` treated any replay within 200M steps as near, although a snapshot lay in between. The subscriber outran the slow reader, which preempted the replay, and the subscriber joined the reader again.
- **Fix:** A subscription joins no replay that the newest snapshot would save. One whose shared replay was preempted before its step starts its own, which keeps its slot until it delivers. That covers older snapshots, and long distances without one.
- **Cost:** Such a subscriber waits for a slot, which takes one turn.
- **Test:** `ReplaySharingTest`.
