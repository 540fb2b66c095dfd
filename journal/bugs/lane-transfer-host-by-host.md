# `lane revoke` and `lane grant`, host by host, leave the first host a revoked key

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The operator gave a lane to a new user on one host, and then on the other. Every command succeeded, and the first host's user lost its feed.
- **Cause:** The second `lane revoke` finds a key that a grant has given out, and revokes it.
- **Why it is open:** Grants are local, and a key step names no user. The second host sees the same as when the first has given that key to the user that is being removed, and must then revoke it.
  `laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost` requires that. A fix needs the grants in the log, which is a new kind of step; it was not tried.
- **Meanwhile:** The command says that another host issued the key, and that `lane grant` must be repeated there. No key stays valid that should not.
- **Test:** `IsolationCommandsTest.laneRevokeSparesTheKeyOfAnotherHostsNewUser` is expected to fail.
