# After a dropped cancel on disconnect, a quick Logon kept the old orders or lost its own

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** The firm had sent one request on another host. Its session ended, the lead returned, and it logged on within 3 s, under the old registration.
- **Cause:** The [fix for takeovers](stale-disconnect-cancel.md) dropped the gateway's cancel at once, although the registration had not yet timed out.
- **Fix:** Without a cancel of the venue, it was dropped only after two timeouts. That [failed during outages](cancel-dropped-during-outage.md), so a request alone no longer counts as a takeover.
- **Test:** `RegistrationTrackerTest.aRequestOnAnotherHostLeavesTheCancelUntilTheVenueHasCanceled`.
- **Reproduction:** It passed with the first fix.
