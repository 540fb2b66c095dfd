# A rewritten checkpoint hid a restore

- **Found by:** An independent model tester.
- **Symptom:** A remote session threw for a restore before its checkpoint. Its second start became ready with a position that the log lacks.
- **Cause:** The client returned a resume point with an empty history before any gateway had verified it. Any history disabled the start check.
- **Fix:** The client returns its initial point until a history with that point's step has passed every check. A point with an empty history, as release 0.6.0 stored it, is checked like a bare step.
- **Cost:** None.
- **Test:** `RemoteResumeTest.pointThatWasNotVerifiedIsCheckedAgainByTheNextClient` and `pointWithAnEmptyHistoryIsCheckedAsABareStep`.
