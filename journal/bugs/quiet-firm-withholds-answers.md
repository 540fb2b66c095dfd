# One quiet firm withheld the BUSY answers of busy firms

- **Found by:** an independent model tester, in the change that serves quiet firms first.
- **Symptom:** While admission was closed, a firm with over eight waiting requests got no answer for 690 ms, although its slack was 62 ms.
- **Cause:** BUSY shrinks the batch to four requests. One quiet turn could take all four, and only a firm's own turn answers its expired requests.
- **Fix:** While busy firms wait, the first quiet turns take at most half of the batch.
- **Cost:** A quiet firm's requests can need one more batch.
- **Test:** `ClosedAdmissionSchedulingTest`.
