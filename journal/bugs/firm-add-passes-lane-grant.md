# `firm add` beside `lane grant` gave the user a firm that it did not own

- **Found by:** reading, in a search for races like that of [a paused `key replace`](paused-key-replace-writes-revoked-key.md).
- **Symptom:** `firm add --firm 11` was delayed by 6 s while its lane was granted for firms 3 and 7. Both exited with 0.
- **Cause:** Each command checked for the other's change before it made its own, without a lock.
- **Fix:** `lane grant` and `lane revoke` hold `.laneN.lock` in the key directory, with mode 0600, from their checks to their end. `firm add` holds it shared, so several still run at once.
- **Cost:** A command waits up to 10 s for another of the same lane, and then fails and can be repeated.
- **What remains:** The lock covers running commands of one host. [A `firm add` on another host](firm-add-on-host-without-grant.md) has its own check. A step that becomes final after its command has ended has [its own fix](late-firm-add-passes-lane-grant.md).
- **Test:** `LaneGrantCommandsTest.paused*`. Both fail without the lock. The symptom is gone on real processes.
