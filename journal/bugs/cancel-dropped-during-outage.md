# A session that ended during an outage of the venue kept its orders

- **Found by:** an independent model tester of the FIX gateway. Another broke the first fix.
- **Symptom:** The firm had sent once on another host. Its session with 7001=Y ended while no sequencer ran for 7 s, or while three disks stalled for 9 s. The next Logon inherited the registration, and the old order stayed.
- **Cause:** The gateway [dropped its cancel after 6 s](dropped-cancel-then-next-logon.md) by its own clock, although the venue could log no cancel. It needed a timer because a takeover with an equal timeout logs no step.
- **Failed attempt:** 1f6de7e7 counted only the time in which the feed was current. It is current during a stall of the disks, and during a sequencer's pause within the election timeout.
- **Fix:** The gateway has [a timeout of its own](start-ends-equal-registration.md), so each takeover is a step, and the timer is gone. It drops its cancel only for the venue's cancel, another program's registration,
  or the end of the registration on another host. Cost: a request on another host alone no longer withholds the cancel. The venue's timeout would remove that order too.
- **Test:** `RegistrationTrackerTest.aRequestOnAnotherHostLeavesTheCancelUntilTheVenueHasCanceled`, which fails if such a request counts, and `anotherProgramsChangeOfTheRegistrationTakesTheCancelOver`.
- **Reproduction:** That of the stalled disks passes.
