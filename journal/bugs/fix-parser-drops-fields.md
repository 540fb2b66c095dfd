# A wrong data length made an IOC order rest

- **Found by:** a model, by reading QuickFIX/J 2.3.1.
- **Symptom:** On real processes, an order with `354=4|355=abc|59=3` rested as a day order. One with `97=Y|97=N` was applied as a new one. `1128=x` ended the connection without a Reject.
- **Cause:** The parser extends a data field to the first delimiter at or after its stated length, and keeps the last value of a repeated header tag. Validation loads the dictionary that ApplVerID(1128) names before it rejects that tag.
- **Fix:** A request gets a Reject if a data field with a delimiter has another length than stated, or a header tag has two values. Errors that lose no field, such as a text's length in characters, are still accepted. ApplVerID selects no dictionary.
- **Test:** `MessageValidationTest.anAmbiguousOrderIsRejected`. It failed before the fix.
