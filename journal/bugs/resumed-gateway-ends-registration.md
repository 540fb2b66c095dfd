# A gateway that resumes after a stall ends another program's registration

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 4 of 5 runs.
- **Symptom:** The gateway was paused during a session with 7001=Y. The firm closed its connection, and continued with a registered lane client on another host. The lead returned.
  The resumed gateway registered the firm and then ended the registration, so that client's order was not canceled when it died. In two runs, a `mass_cancel` removed the order instead.
- **Cause:** The gateway's lane client renews the registration at its first poll, before the session thread has read the end of the input. The session's cancel is dropped,
  but the renewal's step clears `foreignRegistrationFirms`, so the gateway ends the registration as its own. If that step is tracked before the drop, the cancel is sent.
- **Fix:** After a stall of 1 s, the lane stops naming its firms before its next heartbeat. It names them again at the [fence](session-cancel-overtakes-feed.md), which is in the same duty cycle if the epoch
  is unchanged. If a new epoch's feed shows a cancel or a takeover, it also gives the session thread 1 s to read the end of the input. Heartbeats resume 0.5 s before a running timeout would end.
  A renewal that is logged all the same ends no takeover, unless its session outlives that second. A registration of another program is inherited whenever the firm has no session and no pending cancel.
- **Cost:** After a stall with a failover and a cancel by the venue, a surviving session's first order was accepted after 1.07 s instead of 0.06 s.
- **Later:** A stall of under 3 s needed [another fix](short-stall-changes-registration.md), and heartbeats now [resume at once](second-stall-cancels-orders.md).
- **Test:** `CancelOnDisconnectTest.aRenewalForAnEndedSessionDoesNotEndAnotherProgramsRegistration` and `GatewayRestartTest.aResumedGatewayRenewsNoRegistrationOfAnEndedSession`, which failed before the fix,
  and `RegistrationTrackerTest.anUnverifiedRenewalEndsATakeoverOnlyIfItsSessionStillRuns`.
- **Reproduction:** Rebuilt on real processes. Its one run on 0a17f885 showed the renewal, but neither the end of the registration nor the cancel. With the fix the gateway logs no step for the ended session.
