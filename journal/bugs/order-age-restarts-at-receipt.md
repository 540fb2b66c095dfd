# An order was executed when it was 8.5 s old

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** It was resent at an age of 4.5 s, and then waited 4 s for a paused sequencer.
- **Cause:** The lane's limit of 5 s counted from the receipt.
- **Fix:** It counts from the firm's first SendingTime. The order then gets `busy`.
- **Test:** `SessionTimingTest.theLaneGetsTheAgeThatAnOrderHasAtItsReceipt`, which fails with the fix taken out.
- **Reproduction:** It passes.
