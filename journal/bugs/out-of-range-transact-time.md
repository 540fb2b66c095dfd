# An order with an invalid TransactTime was accepted

- **Found by:** an independent model tester of the FIX gateway, on real processes.
- **Symptom:** Month 13, February 30 and hour 24 were accepted in TransactTime. The last two also counted as valid in SendingTime and OrigSendingTime.
- **Cause:** QuickFIX/J validates only a timestamp's syntax. [The gateway's own check](out-of-range-sending-time.md) covered two fields, with a parser that adjusts some values.
- **Fix:** Every UTCTimestamp field, also in a repeating group, is parsed strictly. A value out of range gets a Reject with reason 6. Cost: one more parse of each.
- **Test:** `MessageValidationTest.anOutOfRangeTimestampGetsARejectAndKeepsTheSession`, which failed before the fix, and `aValidTransactTimeIsAccepted`.
- **Reproduction:** Each of those values gets the Reject.
