# A gateway's start canceled the orders of a local program that had ended the registration

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** A gateway was killed during a session with 7001=Y. Within 3 s a lane client on its host disabled the registration to keep the orders. The gateway's next start canceled them.
- **Cause:** The log names no sender, so each end of a registration on the gateway's host counted as its own. After its own, for a Logon that was never confirmed, the cancel is still due.
- **Fix:** The store records whether the gateway has requested an end since the session began. If not, the end is a takeover. A session that an earlier release stored has no such record, and keeps its cancel.
- **Test:** `RegistrationChangeTest.aStartKeepsTheOrdersOfALocalProgramThatHasEndedTheRegistration`, which failed before the fix.
