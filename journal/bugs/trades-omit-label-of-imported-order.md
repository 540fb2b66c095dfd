# `trades` could omit the label of an imported order

- **Found by:** reading, during the work on [a lane client's orders](trades-need-steps-of-former-fix-firm.md).
- **Symptom:** In a unit test, an order that an earlier release's gateway had entered got an empty label if the steps that were read included one of that gateway's registrations. It was not run on real processes.
- **Cause:** That gateway used a lane, whose registration looks like the bind of a binary client. So the later ids counted as another program's, also after the import.
- **Fix:** A firm's first commit ends those ranges, because it has all of the firm's FIX orders.
- **Cost:** None.
- **Test:** `FirmLabelsTest.importedOrderKeepsItsLabelAfterARegistrationOfTheEarlierGateway`
