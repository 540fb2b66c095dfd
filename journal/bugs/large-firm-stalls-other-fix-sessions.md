# One firm's Logon or mass status stalls other FIX sessions (open)

- **Found by:** an independent model tester.
- **Symptom:** With 250,000 resting orders, a Logon delays the thread's other sessions by about 1 s, and a burst of mass status requests by 5-9 s.
- **Cause, from reading:** Both scan all the firm's orders in one call, and the thread's budget counts messages, not work.
- **Option, not yet tried:** Load and select the orders in slices.
- **Test:** `SessionIsolationTest.oneDutyCycleScansABoundedCountOfOrders` is expected to fail.
