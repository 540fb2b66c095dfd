# After a handover from a lane client, a refused Logon cancels the firm's orders

- **Status:** Open; no attempt yet. It is a regression of `inheritedFlag`.
- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** A firm tried its first Logon while its registered lane client still held the lane. That client ended its registration and exited, and the firm traded without 7001.
  Later a Logon with 7001=Y was refused, and after 3 s the venue canceled the firm's orders.
- **Cause:** `SessionAgent.tryQueryHistory` sets `inheritedFlag` at the first attempt. The lane opens later and starts at `catchUpStep`, so the gateway never reads the end of the registration.
  It therefore lets the refused Logon's registration time out. By reading, it also misses a registration that is made in that interval.
- **Possible fix:** Query the control state again at the lane's first position.
- **Test:** `RegistrationChangeTest.aRefusedLogonCancelsNoOrderAfterAHandoverFromALaneClient` is expected to fail.
