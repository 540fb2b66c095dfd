# An order was accepted before the registration that a running client had asked for

**Found by** a model tester who followed up the leads, on 4f839d1.

**How it showed.** A FIX firm logged on with 7001=Y and sent an order at once. The gateway's host was lost, and the log had the order but no registration.

**Cause.** Only the registration in a client's options held orders back. `LaneClient.setCancelOnDisconnect` did not.

**Fix.** The client refuses a firm's requests, except cancels, until that firm's last change is final. Other firms of the lane go on. The sequencer keeps an earlier confirmation when further changes arrive, so
that one firm's Logons cannot postpone another's.

**Cost.** One branch in `stage`. The first order after a change waits for two tenths of the finality bound and one finality latency.

**Test.** `LaneClientTest.refusesOnlyTheOrdersOfAFirmWhoseRegistrationIsNotFinal` fails with the check removed. `runningClientChangesItsRegistrationsAndStaysConnected` sent its orders in that gap, and now waits for the confirmation. The reproduction passes on 696ae86.
