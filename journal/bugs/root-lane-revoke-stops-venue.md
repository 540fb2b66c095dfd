# `lane revoke` as root left lane files with which no sequencer could start

**Found by** an independent model tester of the fixes to the keys and to `lane revoke`, which caused it.

**How it showed.** The command replaced the files with root's, and only then refused the key directory of the venue's user.

**Cause.** The ownership check came after `LaneGrants.removeGrant`.

**Fix.** The key directory and each lane directory are checked before any change.

**Test.** `LaneFileReplacementTest.changesNothingInADirectoryThatOtherUsersControl`, which fails with the fix removed. The reproduction passes with the fix.
