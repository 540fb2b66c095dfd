# Slow readers of old steps starve a recent subscription (open)

- **Found by:** an independent model tester.
- **Symptom:** A subscription just outside the live ring gets no steps while others read old ones slowly.
- **Cause, from reading:** `ReplayScheduler` treats any replay within 200M steps as near, although a snapshot lies in between. The subscriber outruns the slow reader, loses the replay, and joins it again.
- **Option, not yet tried:** Choose the nearer of a running replay and a snapshot.
- **Test:** `ReplaySharingTest.subscriptionAfterASnapshotDoesNotJoinAReplayOfEarlierSteps` is expected to fail.
