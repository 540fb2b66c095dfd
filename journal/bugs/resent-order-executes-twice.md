# A resent order executed again once its ClOrdID was forgotten

- **Found by:** an independent model tester of the known issues.
- **Symptom:** After 100,500 further orders, an order with PossResend traded a second time, and a ResendRequest for its fill got a gap fill.
- **Cause:** Both rings held 100,000 entries, and nothing recorded that they had wrapped.
- **Fix:** Once a firm has lost an id, or the gateway a store, an unknown new order with PossResend gets `forgotten_cl_ord_id`. A resend below the
  stored range gets a Logout that names it. Both rings hold 1,000,000 entries, so that these refusals are rare. Keeping everything would let one firm
  fill the disk. Cost: up to ten times the disk space for a busy firm.
- **Test:** `OrderIdentityTest.aResentOrderThatMayBeForgottenIsNotExecuted`, `aResentOrderIsNotExecutedAfterTheLossOfAStore`, and
  `ReportDeliveryTest.aResendOfMessagesThatAreNoLongerStoredGetsALogout`. They fail with the fix taken out.
- **Reproduction:** It passes, within the larger rings; only the tests reach the refusals.
