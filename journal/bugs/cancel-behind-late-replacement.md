# A cancel behind the replacement of a filled order reported OrdStatus Rejected

- **Found by:** an independent model tester of the clients, on real processes, in 3 of 3 runs.
- **Symptom:** A firm sent a replacement, and at once a cancel that named it. The order had just filled. The replacement got `too_late`, but the cancel got `unknown_order` with OrdStatus Rejected.
- **Cause:** The ClOrdID of a rejected request named its order only if that was open. A pending request also found a completed order only through its OrigClOrdID, which can be that of another pending request.
- **Fix:** A rejected ClOrdID names a completed order too, and a pending request finds it by its OrderID.
- **Cost:** Such a ClOrdID, and an order that completes with a pending request, each take one of the firm's 1,000,000 retained entries.
- **Test:** `FirmTest.aCancelBehindALateReplacementHasTheFilledOrdersStatus`, whose two cases failed before the fix.
