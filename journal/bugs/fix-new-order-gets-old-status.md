# A new order with PossResend got the status of an order from before a reset

- **Symptom:** A firm with unconfirmed reports reset its sequence numbers. It then sent a new order with PossResend, and with the ClOrdID and all terms of a completed one. It got that order's status, as if the new one had filled.
- **Wrong guess:** This was listed as impossible to prevent, because the message "equals a resend". It does not: TransactTime(60) is a required field, and says when the firm created the order.
- **Fix:** Without an OrigSendingTime from before the reset, a resend counts as the earlier order only if its TransactTime precedes the reset. A time in whole seconds counts as the end of its second. Any other gets `ambiguous_cl_ord_id`, which states no status.
- **Cost:** An engine that gives a resend a new TransactTime gets that rejection instead of the status, and must send a status request.
- **Test:** `ResentOrderTest.anEqualOrderWithPossResendGetsTheOldStatusOnlyIfItWasCreatedBeforeTheReset`. Two of its three cases failed before the fix.
