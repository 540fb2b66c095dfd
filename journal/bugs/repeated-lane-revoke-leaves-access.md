# A repeated `lane revoke` could leave the user's access to the lane

- **Found by:** reading the fix for [a start during `lane revoke`](start-restores-revoked-grant.md).
- **Symptom:** With an ended grant and a lane directory that was still open to its user, the command exited with 0 and left that access. The test creates that state; the race was not run.
- **Cause:** The command ends the grant, and then closes any directory that a start has created meanwhile. If it was killed between the two, its repetition only replaced the key.
- **Fix:** Until the key is replaced, each repetition removes the access and replaces the files again.
- **Cost:** A client of the venue's own user that attached between the two commands must attach again.
- **Test:** `LaneRevokeCommandsTest.repeatedLaneRevokeRemovesAccessThatOutlivedTheGrant`, which failed before the fix.
