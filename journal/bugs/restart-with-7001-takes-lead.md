# A restarted gateway whose sessions had 7001=Y takes the lead

**Found by** an independent model tester of the gateway's fixes, on a07cbe2.

**How it shows.** With no firm logged on, the only trading client, on the other host, got BUSY for 9.5 s.

**Cause.** By reading, the ended session's mass cancel sets `LaneLink.needsSequencer` for good. The cancel is dropped, but the client's recovery goes on probing.

**Fix.** That cancel starts the probes only if it still waits after the catch-up and a Logon on the lane, since the venue cancels by its timeout. The end of a registration
starts them only if the log may hold one of the gateway.

**Test.** `GatewayRestartTest.aRestartAwayFromTheLeaderSendsNothingForASessionThatTheVenueHasCanceled`, which failed before the fix.
