# `lane revoke` on two hosts at once left one with a revoked key

**Found by** an independent model tester of the fix in `lane-revoke-two-hosts.md`.

**How it showed.** Both commands exited with 0, and one host's new key was refused.

**Cause.** Each revoked the same key, with its own time as the next key step.

**Fix.** Until the venue's first restore, the next key step follows from the replaced one, so both revocations are the same. After a restore only a time is certain to exceed a lost key, so all hosts use that of the first step since the restore. It also tells a key of this history from an older one.
Rounding the clock was rejected: it only narrows the race, and can leave a lost key valid.

The first version of this failed after two restores, as an independent model tester showed: its subscription named no incarnation, which the feed client had just begun to refuse.

**Still open.** Once that step is in no replica's log or archive, each host uses its clock. `RestoredKeysTest.laneRevokeOnTwoHostsAtOnceWritesOneKeyWithoutTheArchives` is expected to fail.

**Test.** `IsolationCommandsTest.laneRevokeOnTwoHostsAtOnceLeavesBothTheCurrentKey`, written with the fix, starts both at once but cannot force their order. `RestoredKeysTest.laneRevokeOnTwoHostsAtOnceWritesOneKey` forces it after a restore, and failed before that part of the fix. The reproduction passes with the fix.
