# An order in a paused gateway's accept queue was executed at any age

- **Found by:** an independent model tester.
- **Symptom:** An engine behind a TLS tunnel connected to a paused gateway, and sent its Logon and an order. The order was executed 8 s later.
- **Cause:** The connection's time was taken after `accept`, so its wait in the kernel's backlog counted as an offset of the firm's clock.
- **Fix:** The listener finds its backlog empty at least every 100 ms. If it last did so more than 300 ms ago, that time is the connection's. It is a lower bound, which the existing TestRequest corrects.
  Using the lower bound always would shorten every order's lifetime, and make a quick reconnect look older than the firm's previous Logon.
- **Cost:** Ten wake-ups a second for each port. Up to 300 ms in the backlog are still not counted.
- **Test:** `LogonListenerTest`.
