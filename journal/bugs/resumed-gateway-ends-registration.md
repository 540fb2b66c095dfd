# A gateway that resumes after a stall ends another program's registration

- **Status:** Open; no attempt yet.
- **Found by:** an independent model tester of the FIX gateway, on real processes, in 4 of 5 runs.
- **Symptom:** The gateway was paused during a session with 7001=Y. The firm closed its connection, and continued with a registered lane client on another host. The lead returned.
  The resumed gateway registered the firm and then ended the registration, so that client's order was not canceled when it died. In two runs, a `mass_cancel` removed the order instead.
- **Cause:** The gateway's lane client renews the registration at its first poll, before the session thread has read the end of the input. The session's cancel is dropped,
  but the renewal's step clears `foreignRegistrationFirms`, so the gateway ends the registration as its own. If that step is tracked before the drop, the cancel is sent.
- **Possible fix:** Set `inheritedFlag` if a cancel is dropped while the firm has a foreign registration. Renew only after the feed has [reached the current epoch](session-cancel-overtakes-feed.md).
- **Test:** `CancelOnDisconnectTest.aRenewalForAnEndedSessionDoesNotEndAnotherProgramsRegistration` is expected to fail. It supplies the steps and the drop in place of `LaneLink`, and omits the variant with `mass_cancel`.
