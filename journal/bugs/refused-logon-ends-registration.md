# A refused Logon ended another program's registration

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** A Logon with 7001=Y was refused for its MsgSeqNum, or because disks stalled. The orders of a registered lane client were then never canceled.
- **Cause:** The gateway registered before it validated the Logon, and after the refusal ended that registration as its own.
- **Fix:** A Logon with invalid numbers is refused at once, without a registration. If any other refused or abandoned one has replaced a program's registration, the gateway only stops naming the firm.
  It knows such a registration from the feed, or from the query at the lane's first Logon, and stores that fact.
- **Cost:** In the second case the timeout is the gateway's 3 s until that program registers again, because a lane has one timeout. If a registration ends between that query and the lane's first
  reported step, the gateway misses the end: the venue then cancels 3 s after a refused Logon with 7001=Y, until one is accepted.
- **Test:** `CancelOnDisconnectTest.anInvalidLogonChangesNoRegistration`, `aDroppedLogonDoesNotEndTheRegistrationThatItTookFromAnotherProgram` and
  `RegistrationChangeTest.aRefusedFirstLogonKeepsTheCancelOfAProgramThatHasEnded`. They failed before the fix.

It returned when the sessions moved into the log, because the owner kept the replaced timeout only in memory. After its loss, the next owner took the timeout of a FIX session for a leftover, and ended it even for a refused Logon.
An owner now ends such a registration only for an accepted Logon, or after the cancel of the session that it belongs to. Otherwise it times out. `aRefusedLogonAfterTheLossOfAGatewayEndsNoRegistration` failed first.

One case is open. A Logon is checked against state that only an owner has, so even a refused one binds, and a bind counts as a poll. An engine that retries faster than a stopped binary client's timeout therefore postpones that
client's cancel (`refusedLogonsDoNotPostponeAnotherProgramsCancel`). A fix needs a bind that leaves the timeout running, which is a new field of the ingress protocol, or a refusal from the cache, which could send no Logout.
