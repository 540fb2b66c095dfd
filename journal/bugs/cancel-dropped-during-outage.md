# A session that ended during an outage of the sequencers kept its orders

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** The firm had sent once on another host. Its session with 7001=Y ended while no sequencer ran for 7 s. The next Logon inherited the registration, and the old order traded.
- **Cause:** The gateway [dropped its cancel after 6 s](dropped-cancel-then-next-logon.md) by its own clock, although no sequencer had counted the timeout.
- **Fix:** Unless the log shows another program's registration, the feed must also have been current for 6 s in one epoch. Cost: after an outage, that firm's Logon or orders wait for the venue's cancel.
  A paused sequencer is noticed only after its election timeout, so one above 2 s can still hide an outage.
- **Test:** `RegistrationTrackerTest.anOutageOrANewLeaderRestartsTheDelayOfATakeover`.
