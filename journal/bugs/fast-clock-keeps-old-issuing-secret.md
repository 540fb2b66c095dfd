# After a command on a fast clock, `key replace` locked no thief out

- **Found by:** an independent model tester.
- **Symptom:** The revoked `operator.key` still yielded a firm's new key.
- **Cause:** The key step was the present time, and so below the version of the rotation.
- **Fix:** A key step lies in the [round](../member-list-rounds.md) of the last rotation, above its version.
- **Cost:** None.
- **Test:** `MemberListTest.retiredKeysDeriveNoKeyThatIsIssuedLaterOnASlowerClock`.
