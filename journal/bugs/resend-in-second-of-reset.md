# A resent order from the second of a sequence reset got an earlier order's status

- **Found by:** an independent model tester of the FIX gateway, on real processes, for 6 of 6 firms.
- **Symptom:** A firm with timestamps in whole seconds reset its numbers, and reused a ClOrdID in the same second. That order was lost with the connection. Its resend was not executed, and was reported as Filled.
- **Cause:** An OrigSendingTime that equals the reset's time counted as before the reset.
- **Fix:** Such an order is new if it fills a gap in the new sequence numbers. The same holds if only OrigSendingTime is in whole seconds. It costs nothing.
- **Correction:** An independent model tester of the fix found that an order from before the reset was executed again if it only waited behind a gap. `anOrderOfTheTimeOfAResetThatWaitsBehindAGapIsNotExecutedAgain` failed before that was excluded.
  The next tester found that this also excluded a missing order behind a garbled resend. The buffer now records which messages were missing; `aMissingOrderOfTheTimeOfAResetIsNewAlsoBehindAGarbledResend` failed before that.
  A third found that a second copy of a buffered message changed that record, which it now keeps.
  A fourth found that a copy with PossDupFlag but no OrigSendingTime counted as an original. Either field now marks a resend.
- **Last case:** An order from before the reset that has the reset's time and a missing number equals a new order, and was executed again. The store now has the second of the last request
  before the reset. If that is the reset's second, such an order with a released ClOrdID gets `ambiguous_cl_ord_id`. See also [a restart](resend-after-reset-and-restart.md).
- **Test:** `ResentOrderTest.anOrderOfTheTimeOfAResetThatFillsAGapIsNew`, which failed before the fix.
- **Reproduction:** It passes.
