# The C example took a damaged slot for BUSY

- **Found by:** a model developer, from a lead that came from reading the code.
- **Symptom:** It would send an order again whose response was erased.
- **Cause:** It lacked the checks of the lane protocol.
- **Fix:** It marks its slot, checks the timestamp, the step word and the response, and exits with 2.
- **Test:** `ClientProgramsTest.clientInCReportsADamagedSlotInsteadOfBusy`. Seen to fail without the fix.
- **Reproduction:** There is no script.
