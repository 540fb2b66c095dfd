# `key replace --lane` beside `lane revoke` gave the lane back to the former user

- **Found by:** an independent model tester of the fix for [a start during `lane revoke`](start-restores-revoked-grant.md).
- **Symptom:** Both commands exited with 0, and the former user's next order became final, in 3 of 16 runs without a fault.
- **Cause:** `key replace` read the grant, looked its user up, and stored and applied the grant again, with no lock against other commands. Commands for different lanes also edited the shared files' access control lists without one.
- **Fix:** Each command changes a grant under `.grants.lock` in the key directory. `key replace` reads the grant again under it, and never stores one.
- **Cost:** A command waits up to 10 s for a paused one, and then fails and can be repeated.
- **Test:** `LaneFileReplacementTest.keyReplacementThatReadTheGrantBeforeItsEndDoesNotRestoreIt` and `commandsWaitForARevocationThatHasNotEndedTheGrant`. Both failed before the fix. The tester's scripts then passed 18 races of the two commands, and 9 rounds of parallel grants, of which 4 in 17 had lost an entry.
