# The resend of a filled order was rejected after a change of the tick size

- **Found by:** an independent model tester.
- **Symptom:** After the change and a sequence reset, the resend of a filled order got OrdStatus Rejected with `ambiguous_cl_ord_id`.
- **Cause:** The resend's price in new ticks was compared with the order's in old ticks. Another price with the same count of ticks would also have matched.
- **Fix:** The order's price is converted to the current size first. If that size can represent neither price, nothing is proven, and the answer is a BusinessMessageReject.
- **Cost:** None outside the check of such a resend.
- **Test:** `TickSizeChangeTest.aResendIsComparedByItsPriceAndNotByItsTicks`.
