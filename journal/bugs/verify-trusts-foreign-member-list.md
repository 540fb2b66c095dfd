# `verify` trusted a member list of any signer

- **Found by:** an independent model tester.
- **Symptom:** A certificate of another cluster verified with the venue's `public.keys` and that cluster's `members`.
- **Cause:** Only a list from the network was checked against `operator.ed25519`.
- **Fix:** `KeyDirectory.readMembers` checks the signer for every reader.
- **Cost:** A host with `members` needs a `public.keys` with that line.
- **Test:** `MemberListTest.fileOfAnotherOperatorIsRefusedByEveryReader`.
