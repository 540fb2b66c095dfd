# A rotation on a slow clock broke a firm's key

- **Found by:** an independent model tester.
- **Symptom:** No replica accepted a key that had been issued shortly before.
- **Cause:** The rotation's version was below the key step, which then selected the new secret.
- **Fix:** Each later [round](../member-list-rounds.md) exceeds every key step.
- **Cost:** After a rotation, a key step is no longer a plain time.
- **Test:** `MemberListTest.rotationOnASlowClockKeepsEveryIssuedKey`.
