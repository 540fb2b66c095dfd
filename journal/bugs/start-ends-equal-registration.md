# A starting gateway ended a local program's registration of 3 s

- **Found by:** a model, by reading the [fix for other timeouts](late-start-disables-registration.md).
- **Symptom:** The gateway was killed during a session with 7001=Y. A program registered the firm on its lane with 3 s, and ended. The gateway started before that timeout, and the venue never canceled.
- **Cause:** The log names no sender, so the gateway took each registration of 3 s on its host for its own.
- **Fix:** The gateway's timeout is 3 s and 1 ns, which the manual reserves. Cost: if the first start after an upgrade finds a registration of 0.4.0 among its missed steps, it leaves that to its timeout,
  which also cancels orders of those 3 s.
- **Test:** `GatewayRestartTest.aStartKeepsALocalProgramsRegistrationOfThreeSeconds`, on real processes. It failed before the fix.
