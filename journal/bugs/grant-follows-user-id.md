# A grant opened its lane to whoever had the old user id

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** On a replacement host whose users had other ids, another firm's user sent orders on the lane.
- **Cause:** Each start applied the stored id without resolving the stored name.
- **Fix:** If the name does not have that id, a start removes the id's access to the lane's files and key, and logs why. `key replace` gives it nothing.
  The grant does not follow the name, because the old id's user may have read that key: `lane revoke` replaces it.
- **Failed attempt:** The first fix left the key readable if the name was unknown, and missed `key replace`. Another independent model tester showed both.
- **Cost:** One lookup of a user for each grant at a start. A start while a directory service is down closes its users' lanes [until it returns](name-service-outage-closes-lanes.md).
- **Test:** `LaneFileReplacementTest.grantIsNotRestoredForAnIdThatItsUserNoLongerHas` and `startClosesTheLaneOfAnUnknownUserAndRestoresTheKeyOfAKnownOne` failed before their fixes.
  `KeyCommandsTest.keyReplaceOpensNothingToAnIdThatTheGrantsUserNoLongerHas` fails with its fix removed.
