# One TLS key update ended a session with unread reports

- **Found by:** an independent model tester.
- **Symptom:** The gateway closed the connection, which can cancel the orders of the firm.
- **Cause:** `TlsStream` threw if it could not write the answer at once.
- **Fix:** Up to 16 answers wait in the engine, which sends them before the next data.
- **Cost:** None.
- **Test:** `TlsStreamTest.answersKeyUpdatesAfterThePeerHasReadItsBacklog`. It fails without the fix.
