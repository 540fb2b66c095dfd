# `snapshot` timed out if the last sequencer stopped during a cancel on disconnect

- **Found by:** an independent model tester of [the fix for a repeated cancel](handover-repeats-disconnect-cancel.md), in 3 of 3 runs. That fix caused it.
- **Symptom:** After SIGTERM during a long cancel, `snapshot` waited for its timeout on five healthy replicas, and exited with 1. `backup` was complete. `prune` refused if no earlier snapshot existed.
- **Cause:** A replica defers a snapshot that would end between the cancel and the end of its registration.
- **Fix:** A replica answers the operator's request with the last block at which a snapshot is valid. If no step follows the cancel within 100 ms, it replays the log to that block into a scratch book,
  and writes that. The deferred snapshot still follows the next step. No format changed.
- **Rejected:** Logging the control in an orderly stop does not cover a crash. Setting the applier's own book back would make revoked keys valid meanwhile.
- **Cost:** The memory of one more book during that replay. `prune` copies the cancel's segment to the archive, but leaves it in the log.
- **Test:** `DeferredSnapshotTest`. Its `isTakenWithoutASequencer` asked for a snapshot at the cancel, which would bring the repeated cancel back. It now waits as the command does, and checks the stored book.
- **Reproduction:** After SIGTERM during a cancel of 240,000 orders, `snapshot` timed out on 87f325c8. With the fix, it, `prune` and `backup` exit with 0, and the next sequencer loads that snapshot and logs no second cancel.
  Twelve SIGKILLs at the end of such a cancel all came after the control. The fix depends only on the final log, not on how the sequencer ended.
