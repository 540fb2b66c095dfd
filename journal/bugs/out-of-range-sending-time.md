# A SendingTime that is out of range ended the connection

- **Found by:** reading QuickFIX/J for [the platform's assumptions](../platform-assumptions.md).
- **Symptom:** A SendingTime or OrigSendingTime with month 13, or with a leap second, caused a disconnect without a Reject.
- **Cause:** The library validates a timestamp's syntax, and parses it later, where any exception ends the connection.
- **Fix:** The reading thread parses both fields first. A value out of range gets a Reject with reason 6, and second 23:59:60 counts as 23:59:59. Cost: one more parse of each.
- **Test:** `MessageValidationTest.anOutOfRangeTimestampGetsARejectAndKeepsTheSession` and `aLeapSecondIsAValidTimestamp`, which failed before the fix.
- **Reproduction:** On real processes, month 13 causes a disconnect on 0a17f885, and a Reject with the fix.
