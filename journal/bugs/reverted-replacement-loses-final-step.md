# A replaced replica finalized a second history

- **Found by:** an independent model tester.
- **Symptom:** After an interrupted rotation of the operator's key and a replacement from another host, two firms got FINAL for different steps with one number.
- **Cause:** The unpublished list stayed in `members`, any command spread it, and its later operator key let it take the replacement back.
- **Fix:** No list that takes an entry back is adopted, and `members` gets a change only from a server. See [rounds](../member-list-rounds.md).
- **Cost:** A replica with an entry of a revoked operator key needs that change again, or a replacement.
- **Test:** `MemberSimulationTest`, whose first version failed on the former code, and `MemberListTest.changeThatNoServerHasAdoptedIsNotStored`.
