# An orderly end of TLS confirmed a fill that the firm had not read

- **Found by:** an independent model tester of the FIX gateway, on real processes, for 6 of 6 firms.
- **Symptom:** A firm whose reader was stuck sent a Logout, and closed TLS 0.65 s later. Its next Logon had a reset, and the fill was never reported.
- **Cause:** A close within 0.25 s of the reply to a Logout confirms the reports, unless the connection is reset. But TLS ends with an alert, which precedes that reset.
- **Fix:** The gateway waits for the end of the TCP connection. A close after a Logout whose gap timed out confirms nothing, because those 2 s are also a usual timeout of engines.
- **Failed attempt:** One more read of the TCP socket. An independent model tester of that fix showed two faults: TLS 1.2 consumes the reset when it writes its own alert, and TLS shuts the input down after a close without an alert,
  which then confirmed nothing. `MonitoredSocket` now records both below TLS.
- **Correction:** The next tester lost 99-190 of 300 fills with QuickFIX for C++, a slow application and `LogoutTimeout=1`. That engine sends a FIN before its reset, and only a write then shows the reset.
  The gateway now writes one urgent byte 2 ms after the FIN. `aResetThatFollowsTheFinConfirmsNothing` failed before that.
  A third tester found that this write always failed after the gateway's own alert. That alert is now delayed too, and serves as the write; `aCloseAfterBothAlertsConfirmsTheOutput` failed before that.
- **Cost:** An engine that ignores the TestRequest gets flagged repeats if its Logon with a reset arrives within 2 ms of its close.
- **Remainder:** An engine that discards its input in that interval, or closes over 2 ms after its FIN, sends the same segments as one that has read the Logout. So does one whose input is still in the network.
  Without the rule, each firm that follows 0.4.0's manual and answers nothing after its Logout would get its last fills twice. `aCloseThatDiscardsTheOutputConfirmsNothing` is expected to fail.
- **Test:** `LogoutCloseTest.aResetThatFollowsTheEndOfTlsConfirmsNothing` and `ReportDeliveryTest.aCloseAfterALogoutWhoseGapTimedOutConfirmsNothing`, which failed before the fix.
- **Reproduction:** It passes.
- **Later:** [A close confirms nothing](inferred-confirmation-loses-reports.md) any more.
