# `firm add` trusted a revoked grant

- **Found by:** an independent model tester of [the record of a revocation](saved-key-directory-revives-grant.md), on real processes, in 2 of 2 runs.
- **Symptom:** A replaced host's keys had both a lane's grant and its revocation. `firm add` of a firm that the grant named gave it to the lane's new user on another host.
- **Cause:** The command ignored the revocation, and so skipped the check of the other hosts.
- **Fix:** It refuses while both records exist, at no cost.
- **Test:** `LaneRevokeCommandsTest.laneRevokeRemovesAccessThatAnotherHostsFilesRecordAsRevoked`, which failed before the fix.
