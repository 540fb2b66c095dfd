# After a restart, an order from before a sequence reset executed again if it had only PossDupFlag

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 5 of 5 runs.
- **Symptom:** An order was filled, the firm reset its numbers, and the gateway restarted. The firm sent the order under a new number with PossDupFlag, where FIX requires PossResend. Within its 5 s it traded again, and later it was `stale`.
- **Cause:** The store lacked the time of the reset.
- **Fix:** The counter `reset_time_millis` stores it. Refusing every resend after a restart would also refuse a valid one that reuses a ClOrdID.
- **Test:** `ResentOrderTest.anOrderFromBeforeAResetIsNotExecutedAgainAfterARestart` failed before the fix.
