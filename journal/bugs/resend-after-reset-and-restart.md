# Open: after a restart, an order from before a sequence reset executes again if it has only PossDupFlag

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 5 of 5 runs.
- **Symptom:** An order was filled, the firm reset its numbers, and the gateway restarted. The firm sent the order under a new number with PossDupFlag, where FIX requires PossResend. Within its 5 s it traded again, and later it was `stale`.
- **Cause:** The store lacks the time of the reset.
- **Left to try:** A stored counter with that time, which extends the store's format. No attempt was built. Without one, a valid resend that reuses a ClOrdID would be refused too.
- **Test:** `ResentOrderTest.anOrderFromBeforeAResetIsNotExecutedAgainAfterARestart` is expected to fail.
