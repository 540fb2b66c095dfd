# `lane revoke` and `lane grant`, host by host, leave the first host a revoked key

*Superseded by [lane grants in the log](../lane-grants-in-the-log.md), which fixes the cause.*

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The operator gave a lane to a new user on one host, and then on the other. Every command succeeded, and the first host's user lost its feed.
- **Cause:** The second `lane revoke` finds a key that a grant has given out, and revokes it.
- **Why it is open:** Grants are local, and a key step names no user. The second host sees the same as when the first has given that key to the user that is being removed, and must then revoke it.
  `laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost` requires that.
- **First failed attempt:** To spare every key that is newer than this host's key file. The open test passed. But the file of a restored key directory does not show what its user has read, so the former user kept a valid key in
  `laneRevokeFromABackupRevokesAKeyThatWasIssuedForAnotherUser`. After a `key replace` on another host, this one also wrote a key that the next `lane revoke` ended, which failed `laneRevokeAndGrantLeaveTheCurrentKeyOnEveryHost`.
- **Second failed attempt:** `lane grant` put a hash of the user's name into the low bits of the key step, and `lane revoke` spared a newer key with another user's hash. The open test and the five other tests of `lane revoke` passed, but not the one with the backup:
  a later grant on another host gives the same key to its own user, and logs nothing.
- **No fix from today's records:** In that test and in the open one, the last command sees the same steps and the same key directory. It must revoke the key in one, and spare it in the other.
  A fix needs every grant in the log, or a key for each host. Both change formats, and neither was built.
- **Meanwhile:** The command says that another host issued the key, and that `lane grant` must be repeated there. No key stays valid that should not.
- **Test:** `LaneRevokeCommandsTest.laneRevokeSparesTheKeyOfAnotherHostsNewUser` is expected to fail.
