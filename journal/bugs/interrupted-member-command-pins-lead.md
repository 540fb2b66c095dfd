# An interrupted `member` command left the lead pinned

- **Found by:** an independent model tester.
- **Symptom:** After the repetition, the lead did not return to the lane clients.
- **Cause:** Only the command's memory recorded its pin.
- **Fix:** The key directory records the pin before it is set. Each command of that host ends it, also after a failure.
- **Cost:** None.
- **Test:** `MemberCommandTest.repetitionEndsThePinOfAnInterruptedCommand`.
