# A resent order that was never applied got the status of an earlier day's order

- **Found by:** an independent model tester, on real processes.
- **Symptom:** A firm reused a ClOrdID after a reset, and lost that order with its connection. The resend was answered as Filled.
- **Cause:** The gateway compared only the ClOrdID.
- **Options:** Comparing the terms misses a firm that sends an equal order each day. TransactTime can change in a resend. Rejecting every ClOrdID from before a reset is never false,
  but takes the documented status from a firm that resets to recover from a failure.
- **Fix:** The status needs equal terms, and no second reset or SequenceReset in which a reuse can have been lost. Any other resend gets `ambiguous_cl_ord_id`, which states no OrdStatus.
- **Correction:** An equal order whose first transmission after one reset already had PossResend still got the status. A firm that had confirmed all reports at the reset
  has no reason to resend, so it now gets `ambiguous_cl_ord_id`.
- **Second correction:** A program that awaits an ExecutionReport never saw the BusinessMessageReject. An order whose terms prove it to be another one now gets a rejection.
- **Remainder:** With unconfirmed reports at the reset, that order is the same message as a true resend, whose status 0.5.0 documents.
- **Tests:** `ResentOrderTest.aResendThatDiffersFromTheRequestBeforeAResetGetsNoStatus` and `anEqualResendGetsNoStatusIfAReuseOfItsIdCanHaveBeenLost`.
