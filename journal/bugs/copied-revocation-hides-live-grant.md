# A copied revocation hid another host's live grant

- **Found by:** an independent model tester of the first fix for [a saved key directory](saved-key-directory-revives-grant.md). No release has this bug.
- **Symptom:** After `lane revoke` on one host, its key directory was copied onto a second host's. The former user kept the lane or its key there, while `lane grant` accepted a new user and `lane revoke` could remove nothing.
- **Cause:** The revocation left an empty `laneN.grant`, which overwrote the second host's only record of that access.
- **Fix:** The revocation is a separate file, and `laneN.grant` is deleted again, so the copy leaves the second host's grant in place.
- **Test:** `LaneFileReplacementTest.copiedRevocationKeepsAnotherHostsRecordOfItsGrant`.
