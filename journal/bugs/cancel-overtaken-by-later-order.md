# A later order overtook a cancel that followed a rejected replacement

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** The later order traded with the cancel's target. With provisional results, a second tester saw a final notice of a rejection for a
  cancel that was then executed.
- **Cause:** The cancel named the id that the replacement would leave. If that was wrong, it was submitted again at the end of the queue.
- **Fix:** The cancel holds both ids. The lane thread knows the replacement's first response when it offers the cancel, and chooses then. If a
  revocation makes the choice wrong, the answer is `busy`. Holding the cancel until the replacement is final was not built: it could no longer pass
  orders that are answered BUSY.
- **Test:** `FixOrderTest.aCancelBehindARejectedReplacementPrecedesALaterOrder`, and `OrderIdentityTest.aCancelNamesTheIdThatTheEarlierRequestsLeave`,
  which fails with the fix taken out.
- **Reproduction:** It passes.
