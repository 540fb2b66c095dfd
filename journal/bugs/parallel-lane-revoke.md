# `lane revoke` on two hosts at once left one with a revoked key

**Found by** an independent model tester of the fix in `lane-revoke-two-hosts.md`.

**How it showed.** Both commands exited with 0, and one host's new key was refused.

**Cause.** Each revoked the same key, with its own time as the next key step.

**Fix.** Until the venue's first restore, the next key step follows from the replaced one, so both revocations are the same. After a restore only the time is certain to exceed a lost key, so the race remains there.
Rounding the time was rejected: it only narrows the race, and can leave a lost key valid.

**Test.** `IsolationCommandsTest.laneRevokeOnTwoHostsAtOnceLeavesBothTheCurrentKey`, written with the fix, starts both at once but cannot force their order. No test shows the remaining race. The reproduction passes with the fix.
