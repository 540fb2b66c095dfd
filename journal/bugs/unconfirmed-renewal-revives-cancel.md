# The gateway forgot the venue's cancel, and a second one removed later orders

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** The venue canceled a stalled gateway's session, and its sequencer died. The session ended while another host led. When the lead returned, a mass cancel removed an order entered since.
- **Cause:** A running session counted as registered again if its host had led last, although no sequencer had confirmed the renewal.
- **Fix:** It counts only once the renewal is final, and not within a second of a stall, which the lane client may not have noticed yet. The registration's own step counts at once, as before.
- **Test:** `RegistrationChangeTest.anUnconfirmedRenewalDoesNotReviveTheSessionsCancel`, which failed before the fix.
