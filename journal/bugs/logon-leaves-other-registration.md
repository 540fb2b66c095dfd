# A Logon that turns 7001 off leaves another program's registration (no bug)

- **Found by:** a model, by reading.
- **Observation:** It is true. If another program has registered the firm since the session did, the Logon is confirmed, and the gateway logs nothing.
- **Why that is right:** The session's own registration has ended with the takeover. Ending the other would break rule 2 of [cancel on disconnect](../../docs/cancel-on-disconnect.md) for that program,
  which [was a bug](late-start-disables-registration.md). A session without 7001=Y is a client that does not name the firm, and that page says that such a client's orders are canceled with the others.
- **Test:** `GatewayRestartTest.aLogonThatEndsTheSessionsRegistrationKeepsAnotherPrograms`.
