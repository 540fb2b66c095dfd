# A refused first `open` made the state file unusable

- **Found by:** An independent model tester.
- **Symptom:** After a refused cancel-on-disconnect timeout or a SIGKILL, the next `open` reported damaged open results.
- **Cause:** The lane's tail was stored as the published end before the first commit stored the answered end.
- **Fix:** A state without a commit is reset when it is loaded, which also repairs such files. A failed `open` deletes a file that it has created. A resume is marked while it replaces the history, so a kill there makes the next `open` ask for a resume step.
- **Cost:** None.
- **Test:** `InterruptedOpenTest.refusedTimeoutLeavesANewStateUsable` and `killAtEachPointCostsTheNextClientNoCallback`; `LaneFilesTest.refusedFirstOpenLeavesNoStateFile`.
