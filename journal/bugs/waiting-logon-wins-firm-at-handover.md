# A waiting Logon ended the firm's session at a handover

- **Found by:** an independent model tester.
- **Symptom:** A second engine kept trying another gateway, with an invalid MsgSeqNum. At some handovers the running session was closed, and its orders were canceled.
- **Cause:** A new epoch had no sessions, so the first bind got the firm. An invalid Logon also replaced the session of a gateway that was silent for 25 ms.
- **Fix:** A bound session [reserves its firm](../bind-modes.md) at every sequencer. A Logon that is invalid by the cache replaces no session.
- **Cost:** See that note.
- **Test:** `CancelOnDisconnectTest.aLogonThatWaitsAtAnotherGatewayDoesNotGetTheFirmAtAFailover` and `aRefusedLogonDoesNotEndTheSessionOfASilentGateway`, seen to fail before the fix, and `NetworkRegistrationTest.clientKeepsItsFirmAcrossAFailoverUntilItCloses`.

An independent model tester found two remaining cases.

- A binary connection ended its reservation at an `Unbound` with `NO_SEQUENCER`, so two remote clients raced for the firm after a short outage. The reservation now stays until the connection closes or is idle for 10 s.
  It does not hinder the client's bind at another gateway. `BinarySimulationTest.aClientKeepsItsReservationDuringAnOutageUntilItCloses` failed first.
- A Logon that its PossDupFlag or the tick size would refuse still replaced the session of a silent gateway. The cache can list orders that have ended, so after a change of the tick size a valid Logon can wait for that gateway's link timeout.
  `CancelOnDisconnectTest.aLogonWithInvalidPossDupOrTickSizeDoesNotEndTheSessionOfASilentGateway` failed first.
