# A resent order executed again after `firm reset-ids` and the loss of `store`

- **Found by:** reading.
- **Symptom:** The new store accepted an order with PossResend that the lost one had executed.
- **Cause:** It took a firm whose last id is 0 for one that [never had a request](resent-order-after-host-loss.md).
- **Fix:** It asks for the firm's first order step, which a reset keeps. Cost: a firm whose only requests were an earlier gateway's markers counts as having had requests.
- **Test:** `LaneAvailabilityTest.aNewStoreExecutesNoResentOrderAfterAResetOfIds`, which failed before the fix.
