# A gateway kept another program's registration alive, and later ended it

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** A FIX session ended while another host led, and the firm continued there with a lane client. That client's orders were not canceled when it died.
- **Cause:** The gateway asked to end its own registration, which the venue had already done. The request waited for the lead, and counted as the firm's polling.
  Dropping the [second cancel](stale-disconnect-cancel.md) exposed it; a refused Logon with 7001=Y had the same effect before.
- **Fix:** `RegistrationTracker` follows the registrations in the lane's feed. While another host leads, the request is withdrawn unless the log may hold one of this host.
- **Test:** `RegistrationTrackerTest`, and `GatewayRestartTest.anEndedSessionKeepsNoLaterRegistrationAlive`, which fails without the withdrawal.
  `aSessionThatEndsAfterTheVenuesCancelHasNoSecondOne` passes without it, because no process on the gateway's host reports its polls there.
- **Reproduction:** It passes. Its variant without a second failover was not rerun.
