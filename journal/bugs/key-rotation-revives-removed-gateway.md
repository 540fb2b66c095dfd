# `member rotate-key` took a removal back

- **Found by:** an independent model tester.
- **Symptom:** A removed gateway counted again, so the last running one could be removed.
- **Cause:** Every new key cleared the removal.
- **Fix:** The command refuses a removed server.
- **Cost:** None.
- **Test:** `MemberCommandTest.addedSequencerLeadsAndIsRemovedAgain`.
