# After a handover from a lane client, a refused Logon cancels the firm's orders

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** A firm tried its first Logon while its registered lane client still held the lane. That client ended its registration and exited, and the firm traded without 7001.
  Later a Logon with 7001=Y was refused, and after 3 s the venue canceled the firm's orders.
- **Cause:** `SessionAgent.tryQueryHistory` sets `inheritedFlag` at the first attempt. The lane opens later and starts at `catchUpStep`, so the gateway never reads the end of the registration.
  It therefore lets the refused Logon's registration time out. By reading, it also misses a registration that is made in that interval.
- **Fix:** If the lane's first position is after that query's step, the gateway queries the registrations again before it subscribes there. Each query both sets and clears the flag.
- **Cost:** One more query in a lane's first Logon.
- **Test:** `RegistrationChangeTest.aRefusedLogonCancelsNoOrderAfterAHandoverFromALaneClient`, which failed before the fix.
- **Reproduction:** Rebuilt on real processes, also with a registration that is made in the interval, whose dead client kept its order. Both fail on 0a17f885, and pass with the fix.
