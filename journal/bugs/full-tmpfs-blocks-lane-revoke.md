# A full tmpfs blocked `lane revoke`

**Found by** an independent model tester of the fixes to the keys and to `lane revoke`, which caused it.

**How it showed.** Any user could fill the lane directory's file system. The command then failed before it ended the grant or revoked the key.

**Cause.** It filled the lane's new files with zeros.

**Fix.** The new files, and the count of replacements, are sparse. The sequencers drop the old files at once, and attach the lane when they can allocate its pages.

**Test.** `LaneFileReplacementTest.needsNoFreeSpace`, which fails if the new files are allocated. The reproduction passes with the fix.
