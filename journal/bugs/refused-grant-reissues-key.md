# A refused `lane grant` gave a revoked user a valid key

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** After `key revoke --lane`, a grant to another user was refused, but had written the lane's next key. The next start of a guard opened it to the old user.
- **Cause:** The command prepared the key before it looked for a conflict.
- **Fix:** Every check precedes the first change. It has no cost.
- **Test:** `LaneGrantCommandsTest.refusedGrantIssuesNoKey`, seen to fail before the fix.
