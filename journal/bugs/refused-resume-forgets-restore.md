# One refused resume step made the state file forget a restore

- **Found by:** an independent model tester of the client's fixes, on 138fdb5.
- **Symptom:** After an `open` with a mistaken step, the right step was refused too, with the advice to discard valid results.
- **Cause:** For a bare step beyond its position, `ResumeCheck` erased the state's history, and let the venue's history cause the exception.
- **Fix:** The state's own history already shows the restore, so `open` throws before it changes anything.
- **Test:** `ClientStartTest.refusedBareStepLeavesTheStateAsItWas`.
- **Reproduction:** The script passes with the fix.
