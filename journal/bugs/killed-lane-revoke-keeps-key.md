# An interrupted `lane revoke` left the user's key valid for the next grant

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The repeated command said that the lane was not granted. The next user got the same key, and the previous one read its orders.
- **Cause:** The command deleted the grant's file before it revoked the key.
- **Fix:** It renames the file to `laneN.ended-grant`, which opens nothing, and deletes that once the key is replaced. A repeat continues from there, and `lane grant` refuses meanwhile.
  So does `firm add`, which the first fix missed, as another independent model tester showed. So does [a gateway](gateway-starts-on-incomplete-revoke.md).
- **Test:** `LaneRevokeCommandsTest.laneRevokeThatDidNotReplaceTheKeyBlocksAGrantUntilItIsRepeated`. It fails if the file is deleted first, and also without the check in `firm add`.
