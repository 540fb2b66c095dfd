# `lane revoke` failed if a file of the lane was deleted

- **Found by:** an independent model tester of the operator's tools, as a lead.
- **Symptom:** Without `lane-N.events` or `lane-N.requests`, the command failed with "No such file or directory", and the user's key stayed valid.
- **Cause:** It changes each old file's access control list, and links the old event file, before it replaces them.
- **Fix:** It first creates each missing file, sparse and private.
- **Test:** `LaneFileReplacementTest.revocationReplacesADeletedFile`, which fails without the fix.
