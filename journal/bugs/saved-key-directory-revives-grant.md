# A saved key directory gave a revoked lane back to its user

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The key directory was copied onto one backup after `lane grant`, and again after `lane revoke`. A replacement host with that backup opened the lane to the former user.
- **Cause:** Only the deletion of `laneN.grant` recorded the revocation, and such a copy deletes nothing.
- **Fix:** `lane revoke` writes `laneN.revoked-grant`, and `lane grant` empties it. While it has content, neither a start nor `key replace` applies a grant of the lane.
- **Cost:** A directory with both files cannot tell which is newer, so the operator runs `lane revoke` or `lane grant` there.
- **Failed attempt:** An empty `laneN.grant` as the record [hid another host's live grant](copied-revocation-hides-live-grant.md).
- **Rejected, by reasoning:** The key step's lowest bit shows the revocation only until the next `key replace --lane`.
- **Unchanged:** A backup from before the revocation has the grant, as does one whose revocation an earlier release recorded.
- **Test:** `LaneFileReplacementTest.keyDirectoryThatIsCopiedOverAnOlderCopyRestoresNoRevokedGrant` and `grantThatIsCopiedOverAnOlderRevocationIsRestored`.
