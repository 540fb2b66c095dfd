# A mass status ignored UnderlyingSecurityID

- **Found by:** an independent model tester.
- **Symptom:** A request for another underlying, or for a Product or SecurityType, was answered with all the firm's orders.
- **Cause:** The mass status had a shorter copy of the mass cancel's list of criteria.
- **Fix:** Both use `CommandParser.checkSelection`.
- **Cost:** A request of type 1 without the instrument is now rejected.
- **Test:** `StatusMessagesTest.aMassStatusWithAnUnknownCriterionIsRejected`. It failed before the fix.
