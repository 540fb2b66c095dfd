# `lane revoke` on each of two hosts left the first with a revoked key

**Found by** an independent model tester of the user documents, on 4f839d1.

**How it showed.** After `lane revoke` and `lane grant` on both hosts, as documented, the first host's lane key was refused.

**Cause.** Each `lane revoke` revoked the key that the previous one had issued. `lane grant` did not check the key that it handed out, or that it existed.

**Fix.** Both ask the replicas for the current key step. If `lane revoke` on another host has revoked this host's key, which the key step's lowest bit shows, the command writes the current one, which is deterministic.
Without that bit, it also spared a key that `key replace` had given to the same user. `lane grant` writes it too, and refuses if the lane's first key is missing.

**Cost.** None.

**Test.** `LaneRevokeCommandsTest.laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost` fails on the code before the fix. The reproduction passes on 696ae86.
