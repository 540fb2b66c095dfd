# An ended session's cancel on disconnect ran a second time, and removed later orders

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** The venue canceled after 3 s, while another host led or the gateway was down. When the gateway could send again, its own mass cancel removed an order that was entered since.
- **Cause:** Nothing ended the waiting mass cancel.
- **Fix:** The lane drops it if its feed shows the venue's cancel of that firm, and no order of the gateway follows that step or is still open. If the lane
  can send before its feed has that step, both cancels remain. The first attempt ignored a cancel of the venue during the session, and another tester
  found that case: it counts too, unless this host leads and so renews the registration. So does [another program's change of the registration](cancel-dropped-during-outage.md).
- **Test:** `GatewayRestartTest.anEndedSessionThatTheVenueHasCanceledRemovesNoLaterOrder` and `aVenueCancelDuringTheSessionAloneDropsTheGatewaysCancel`. The first failed before the fix, and the second fails if a cancel during the session is ignored.
  `aSessionThatEndsAfterTheVenuesCancelHasNoSecondOne` passes then, because its other program's registration drops the cancel too.
- **Reproduction:** Both pass. That of the takeover was not rerun.
