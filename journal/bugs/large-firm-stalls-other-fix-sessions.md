# One firm's Logon or mass status stalled other FIX sessions

- **Found by:** an independent model tester.
- **Symptom:** With 250,000 resting orders, a Logon delayed the thread's other sessions by about 1 s, and a burst of mass status requests by 5-9 s.
- **Cause:** Both scanned all the firm's orders in one call, and the thread's budget counted messages, not work.
- **Fix:** A new owner loads 1,024 orders in each duty cycle, and starts again if another owner commits meanwhile. The check of the tick size reads only until it finds an order. A mass status uses one message of the firm's share for every 256 orders, so a large firm gets one in a cycle.
- **Cost:** The large firm's own Logon also waits for the other firms' cycles. One mass status still scans all its orders at once.
- **Test:** `LargeFirmTest`, `SessionIsolationTest` and `WriteBufferTest`.
