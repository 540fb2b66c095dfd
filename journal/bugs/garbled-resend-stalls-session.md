# A garbled resend stalled the session

- **Found by:** an independent model tester of the open leads.
- **Symptom:** The gap remained, and 31 later messages got no answer.
- **Cause:** A gap was requested once.
- **Fix:** A gap that has not shrunk for 2 s is requested again. The heartbeat timeout ends a session in which it never does.
- **Test:** `SessionTimingTest.aGapThatRemainsIsRequestedAgain`. It fails with the fix taken out.
- **Reproduction:** It passes.
