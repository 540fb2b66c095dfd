# `lane revoke` reported success and left the user's key valid

**Found by** an independent model tester of the fixes to the keys and to `lane revoke`, which caused it.

**How it showed.** With a key directory from before a `key replace` of the granted lane, the command logged nothing, and wrote the key that the user already had.

**Cause.** It took any key that was newer than its own file for the work of another host's `lane revoke`.

**Fix.** The key step's lowest bit marks a key that `lane revoke` issued, and only such a key is spared. `lane grant` replaces it before a user can read it. In a restored venue it is spared only for an hour,
because a later grant may have been lost.

**Cost.** One more revocation in the first `lane grant` after a `lane revoke`.

**Test.** `LaneRevokeCommandsTest.laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost`, extended with the fix. The reproduction passes with the fix.
