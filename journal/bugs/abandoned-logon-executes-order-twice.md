# A resumed gateway executed the orders of an abandoned Logon

- **Found by:** an independent model tester.
- **Symptom:** A firm sent a Logon with a reset and 100 orders to a paused gateway, gave up, and entered them at another gateway. The first one resumed after 7 s, reset the session, and executed them again: 200 trades.
- **Cause:** The only evidence of an abandoned Logon was the end of its connection, which the gateway does not see behind 64 queued messages. It also took the Logon's delay for an offset of the firm's clock, so no order was stale.
- **Fix:** The log records each accepted Logon, and the cache notes when it applies one. A connection that is older than that is closed, unless its Logon has a later SendingTime and is not a reset with requests behind it. The clock offset starts from the time at which the connection was accepted, and a reset within a session keeps it.
  The SendingTime alone would lock a firm out after a step back of its clock. The cache alone would refuse every quick move to a gateway whose feed is behind. Reading on to the end of the input proves nothing if the network has failed.
- **Cost:** Two counters in the commit of a Logon, which release 0.6.0 ignores. A firm that sends requests ahead of the reply to a reset must connect again if the gateway's cache was still behind its previous Logon.
- **Test:** `AbandonedLogonTest`, and `SessionTimingTest.theDelayOfALogonIsNoClockOffset` and `theDelayOfAResetInASessionIsNoClockOffset`. They failed before the fix.
