# A waiting Logon ended the firm's session at a handover

- **Found by:** an independent model tester.
- **Symptom:** A second engine kept trying another gateway, with an invalid MsgSeqNum. At some handovers the running session was closed, and its orders were canceled.
- **Cause:** A new epoch had no sessions, so the first bind got the firm. An invalid Logon also replaced the session of a gateway that was silent for 25 ms.
- **Fix:** A bound session [reserves its firm](../bind-modes.md) at every sequencer. A Logon that is invalid by the cache replaces no session.
- **Cost:** See that note.
- **Test:** `CancelOnDisconnectTest.aLogonThatWaitsAtAnotherGatewayDoesNotGetTheFirmAtAFailover` and `aRefusedLogonDoesNotEndTheSessionOfASilentGateway`, seen to fail before the fix, and `NetworkRegistrationTest.clientKeepsItsFirmAcrossAFailoverUntilItCloses`.
