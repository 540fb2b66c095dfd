# A waiting sequencer named a disk of another restore only after its back-off

- **Finder:** the simulator, with seeds 9064 and 16808 of a run of 20,000, as `NO_PROGRESS`.
- **Effect:** The log's last explanation named unreachable replicas. When they returned, the real cause and its remedy appeared only with the next repetition, up to 5 minutes later.
- **Cause:** The message's interval doubles while the wait lasts, whatever its cause.
- **Fix:** Disputed or superseding steps that the last message did not name are logged after ten election timeouts. No election rule changes.
- **Test:** `IncarnationTest.disputedStepsAreLoggedAlthoughTheWaitWasJustExplainedOtherwise`, which failed before the fix. Not shown on real processes.
