# A saved key directory gave a revoked lane back to its user

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The key directory was copied onto one backup after `lane grant`, and again after `lane revoke`. A replacement host with that backup opened the lane to the former user.
- **Cause:** Only the deletion of `laneN.grant` recorded the revocation, and such a copy deletes nothing.
- **Fix:** `lane revoke` leaves that file empty, which is no grant. Such a file can also be copied over another host's live grant, so the command keeps the user in `laneN.revoked-grant`,
  and revokes again where that user can still open the lane.
- **Rejected, by reasoning:** The key step's lowest bit shows the revocation only until the next `key replace --lane`.
- **Unchanged:** A backup from before the revocation has the grant, as does one whose revocation an earlier release recorded.
- **Test:** `LaneFileReplacementTest.keyDirectoryThatIsCopiedOverAnOlderCopyRestoresNoRevokedGrant`, which fails without the empty file, and
  `IsolationCommandsTest.laneRevokeRemovesAccessThatAnotherHostsFilesRecordAsRevoked`. The tester's script passes.
