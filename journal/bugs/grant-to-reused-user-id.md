# A new user with a deleted user's id got the lane with the old key

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** The deleted user's copy of the key read the new firm's orders.
- **Cause:** `lane grant` compared only the user ids, and took the grant for a repetition.
- **Fix:** It compares the names too. The cost: a renamed user needs `lane revoke` and a new grant.
- **Test:** `LaneFileReplacementTest.anotherUserWithTheIdOfTheGrantIsRefused`, seen to fail before the fix.
