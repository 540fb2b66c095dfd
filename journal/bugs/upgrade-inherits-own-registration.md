# An upgraded gateway took its own registration for another program's

- **Found by:** an independent model tester of the FIX gateway, by reading.
- **Symptom:** Release 0.4.0 was killed after a Logon with 7001=Y, before it had stored that step. After the upgrade, the venue canceled the order of the firm's next session, which had no 7001.
- **Cause:** Earlier releases log a timeout of 3 s, and this one recognizes only its 3 s and 1 ns. So it dropped the session's cancel, and left the registration to time out.
- **Fix:** A firm that has such a session or its pending cancel at the upgrade gets a stored flag. For that firm, 3 s in a local epoch count as the gateway's timeout until the venue cancels or another program takes over.
- **Cost:** If another program registers that firm for exactly 3 s on this host during the upgrade, before the venue has canceled, the gateway sends the session's cancel, as 0.4.0 does.
- **Test:** `RegistrationTrackerTest.anEarlierReleasesTimeoutIsTheGatewaysUntilTheVenueHasCanceled`.
- **Reproduction:** On real processes, with the feed of the 0.4.0 gateway cut before the Logon. It fails without the fix, and passes with it.
