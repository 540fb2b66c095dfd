# Open: `snapshot` times out if the last sequencer stopped during a cancel on disconnect

- **Found by:** an independent model tester of [the fix for a repeated cancel](handover-repeats-disconnect-cancel.md), in 3 of 3 runs. That fix causes it, and is kept because the earlier bug removed orders.
- **Symptom:** After SIGTERM during a long cancel, `snapshot` waited for its timeout on five healthy replicas, and exited with 1. It works again once a sequencer has run.
- **Cause:** A replica defers a snapshot that would end between the cancel and the end of its registration.
- **Left to try:** An orderly stop could log that control before it closes admission. A crash at that point would still need a mark in the snapshot.
- **Test:** `DeferredSnapshotTest.isTakenWithoutASequencer` is expected to fail.
