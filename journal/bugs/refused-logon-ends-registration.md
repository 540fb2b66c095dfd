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

One case remained: even a refused Logon bound the firm, and a bind counted as a poll, so an engine that kept retrying postponed a stopped client's cancel. A refused Logon with 7001=Y also logged the
timeout of 3 s for a moment, which stayed if the gateway was lost then. The first bind now [leaves the timeout running](../bind-modes.md), and the gateway checks the numbers, the fields and the SendingTime before it asks for a
registration. `refusedLogonsDoNotPostponeAnotherProgramsCancel` and `aRefusedLogonChangesAnotherProgramsTimeoutAtNoTime` failed first.

An independent model tester then found that a Logon which the tick size refuses still asked for its registration. It now asks only once no conflict is left
(`logonsThatTheTickSizeRefusesDoNotPostponeAnotherProgramsCancel`, which failed first).

The check also lacked QuickFIX/J's rule that PossDupFlag=Y needs an OrigSendingTime of at most the SendingTime, so such a Logon registered before its refusal. An independent model tester found that.
Two further cases of `refusedLogonsDoNotPostponeAnotherProgramsCancel` failed first.
