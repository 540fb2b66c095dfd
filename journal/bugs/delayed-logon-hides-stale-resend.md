# After a delayed Logon, a resent order of 12 s ago was executed

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** The firm's clock was 30 s ahead, and its Logon was delayed for 8 s. The resent order was accepted instead of `stale`.
- **Cause:** The clock's offset includes the Logon's delay until a TestRequest has measured it.
- **Fix:** An order's age is at least its SendingTime less its OrigSendingTime. It costs one more conversion of a timestamp for each request.
- **Test:** `ResentOrderTest.aDelayedLogonOfAClockThatIsAheadMakesNoResentOrderFresh`, which failed before the fix.
- **Reproduction:** It passes.
