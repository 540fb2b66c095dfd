# `restore` from a crashed replica's directory dropped a FINAL step

- **Found by:** an independent model tester that reproduced known limits.
- **Symptom:** `restore` exited with 0, and erased a step that the directory held.
- **Cause:** A replica records finality one flush late, and `restore` kept only what was recorded.
- **Fix:** `restore` names the steps after the last one known to be final, and refuses until `--keep-through-step` gives the end of a block.
  No rule can decide it from one disk: a block that a quorum flushed and one that was revoked leave the same files. A new backup needs no
  choice, as its manifest has the decision.
- **Test:** `ReplicaBackupTest.restoreOfUndecidedStepsNeedsTheEndOfABlock`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
