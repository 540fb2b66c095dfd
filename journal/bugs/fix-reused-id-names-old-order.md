# A reused ClOrdID whose request failed named an earlier order

- **Found by:** an independent model tester of the user workflows.
- **Symptom:** After a reset, the cancel of a rejected order removed the previous day's order with that ClOrdID. A second tester reached the same
  without a reset, through the id of a rejected replacement.
- **Cause:** Only an order that was saved replaced the entry of its ClOrdID.
- **Fix:** Any request that passes the duplicate check deletes that entry, also one that gets a session-level Reject.
- **Test:** `OrderIdentityTest.aReusedIdWhoseRequestFailedNamesNoEarlierOrder` and `aRejectedOrderDoesNotInheritTheIdOfARejectedReplacement`. They
  fail with the fix taken out.
- **Reproduction:** It passes.
