# A refused Logon reset the sequence numbers

- **Found by:** a model, by reading QuickFIX/J 2.3.1.
- **Symptom:** A Logon with ResetSeqNumFlag(141)=Y and an inaccurate SendingTime got a Logout. The firm's next Logon, with its old numbers, was answered with MsgSeqNum 2. If the refused Logon had an invalid field instead, it used up the firm's next number.
- **Cause:** The library resets its store before it verifies a Logon, and counts an invalid one whatever its number.
- **Fix:** The numbers are reset in the callback of an accepted Logon, where the ClOrdIDs already were. A refused reset leaves the expected number as it was.
- **Test:** `MessageValidationTest.aRefusedLogonResetsAndUsesNoSequenceNumber`. It failed before the fix.
