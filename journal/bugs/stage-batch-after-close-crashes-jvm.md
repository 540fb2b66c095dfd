# `stageBatch` after `close` crashed the JVM

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** SIGSEGV in `ControlBlock.isClosed`.
- **Cause:** It read the unmapped control file even without a free slot.
- **Fix:** It returns 0 first. `close` also points the arguments of the callbacks at memory that stays mapped, and a closed session or feed
  client refuses its calls.
- **Test:** `LaneFilesTest.refusesUseAfterClose`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
