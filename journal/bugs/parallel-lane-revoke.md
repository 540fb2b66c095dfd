# `lane revoke` on two hosts at once left one with a revoked key

**Found by** an independent model tester of the fix in `lane-revoke-two-hosts.md`.

**How it showed.** Both commands exited with 0, and one host's new key was refused.

**Cause.** Each revoked the same key, with its own time as the next key step.

**Fix.** Until the venue's first restore, the next key step follows from the replaced one, so both revocations are the same. After a restore only a time is certain to exceed a lost key, so all hosts use that of the first step since the restore. It also tells a key of this history from an older one.
Rounding the clock was rejected: it only narrows the race, and can leave a lost key valid.

The first version of this failed after two restores, as an independent model tester showed: its subscription named no incarnation, which the feed client had just begun to refuse.

**Without that step.** Once it is in no replica's log or archive, each host used its clock. Any later step's time is as safe, so a binary search now finds the oldest one that a replica still has.
The newest snapshot's step was rejected, because it changes while the venue runs. The search logs one step that changes nothing, and probes up to 40 steps, on
[the replicas that answer](lane-revoke-waits-for-stopped-replica.md). The hosts still differ if that oldest step is deleted, or its only replica stops, between their commands. Both then revoke every old key, and `lane grant` writes the current one.
`RestoredKeysTest.laneRevokeOnTwoHostsAtOnceWritesOneKeyWithoutTheArchives` was an expected failure before.

**Test.** `LaneRevokeCommandsTest.laneRevokeOnTwoHostsAtOnceLeavesBothTheCurrentKey`, written with the fix, starts both at once but cannot force their order. It failed in the one run with each host's time as the key step. `RestoredKeysTest.laneRevokeOnTwoHostsAtOnceWritesOneKey` forces it after a restore, and failed before that part of the fix. The reproduction passes with the fix.
