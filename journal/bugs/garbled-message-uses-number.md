# A garbled FIX message used its sequence number

- **Found by:** a model, by reading.
- **Symptom:** One changed byte made a tag of an order repeat. The order got a Reject although its checksum was wrong, and its intact resend was ignored as a duplicate.
  FIX 4.4 says to ignore a garbled message, and not to count it.
- **Cause:** QuickFIX/J 2.3.1 skips its check of CheckSum(10) after an error of the structure. It also counts a message with another BeginString, and an invalid Logon, as the expected one, whatever their numbers.
- **Fix:** `MessageReader` checks the checksum in that case, and the format of BeginString. A refused message with another number leaves the expected one.
- **Test:** `GarbledMessageTest`, which failed before the fix.
- **Reproduction:** On real processes the order had a Reject and no answer to its resend. Now it has no Reject, and the resend is executed.
