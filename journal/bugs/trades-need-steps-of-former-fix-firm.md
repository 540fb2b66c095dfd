# `trades` needs old steps for a lane client that once used FIX (open)

- **Found by:** an independent model tester.
- **Symptom:** A firm moved from FIX to a shared-memory lane. After the archive of its last FIX day was deleted, `trades` exited with 2 for each range in which that firm traded, also for orders of that range. No row is wrong.
- **Cause:** A FIX order's commit precedes its step. Only a bind, or the firm's earlier commits, show that an order has none, and a lane client logs no bind. The same holds for a binary client whose bind is older than every kept step.
- **Options, not built:** The book could store each firm's last bind, or the step of its last gateway record, which changes the snapshot's format. A limit on the time between a commit and its step is the inference from a clock that [was removed](../trade-labels.md).
  Ending the search at an epoch's start helps only if that start is kept.
- **Test:** `FirmLabelsTest.orderOfALaneClientNeedsNoStepBeforeIt` is expected to fail.
