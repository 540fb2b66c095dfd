# A resumed gateway renewed a registration before it had read the session's end

- **Found by:** one failure of `GatewayRestartTest.aResumedGatewayRenewsNoRegistrationOfAnEndedSession` in CI, on a loaded machine. The log had four registration steps instead of three.
- **Symptom:** The gateway was paused, its session ended, and a program on another host registered the firm for an hour. The resumed gateway changed that timeout to 3 s, after which the venue cancels that program's orders.
- **Cause:** The [earlier fix](resumed-gateway-ends-registration.md) gave the session thread a fixed 1 s to read the end of the input and to commit it. Two slow flushes take longer.
  The renewal also did not wait at all if the sequencer's heartbeat was over ten finality bounds old, because the lane then shows no epoch. The run's files were not kept, so either can have been that failure.
- **Wrong guess:** I first suspected the test, which counts steps directly after a failover. Its three steps are all final by then.
- **Options:** A longer wait only makes the race rarer. A round trip to the session thread proves nothing, because another thread reads the socket and may not have run. Only a message that the firm sent after the stall shows that the session exists.
- **Fix:** In both cases the gateway sends a TestRequest, and renews after its answer. Heartbeats continue meanwhile, as during any other wait.
- **Limit:** A pause that starts in the microsecond between the gateway's check for a stall and the lane client's heartbeat can still renew. The session record cannot tell that heartbeat from a new one.
- **Test:** `GatewayRestartTest.aRenewalAfterATakeoverWaitsForTheSessionsConfirmation` has a manual clock and no session thread. Before the fix it failed at poll 10, exactly 1 s after the stall.
  `aResumedGatewayRenewsTheRegistrationOfARunningSessionAfterATakeover` checks the answer's path on real processes. The test that failed is unchanged.
