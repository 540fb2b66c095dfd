# A forced sequencer that was killed before its report never named the last step

- **Found by:** an independent model tester, by reading. A scripted cluster then showed it.
- **Symptom:** The replicas were synced by then, so the next process won an ordinary election. It did not log the line for which the runbook waits, and no line named the lost steps.
- **Cause:** The report existed only in the memory of the process that had forced the election.
- **Fix:** Each process with `--accept-data-loss` logs that line when its epoch is final. If it has forced nothing, it takes the last step from the epoch history, which records where the incarnation began.
- **Cost:** None. The election rules are unchanged.
- **Test:** `ForcedElectionTest.reportsItsLastStepAfterAKillBeforeItsReport` and `reportsThatTheOverrideWasNotNeeded`, which failed before the fix.
