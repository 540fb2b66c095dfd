# A session test failed on an overloaded machine with an unexpected TestRequest

- **Found by:** one run of `FixSessionTest.aLogoutWaitsForTheResend`.
- **Cause:** The test was wrong. If a message is processed over 2 s after its SendingTime, the gateway cannot tell a delay from a step of the firm's clock, and sends a TestRequest 1 s later.
  With the test's requests, a real gateway that was stopped for 2.5 s sent one, and one that ran sent none. The class's other tests of exact sequences had the same dependency,
  and some also depended on the 2 s of a repeated ResendRequest and of a Logout behind a gap.
- **Fix:** These tests use `InProcessGateway`: the gateway's acceptor, store and threads on a real cluster, with a manual clock for the sessions. They expect the same messages,
  and `rejectsStaleOrdersByTheFirmsOwnClock` no longer permits an optional TestRequest. `logsTlsFailuresAndNoPassword` needs a process's log file, and answers any TestRequest.
