# A starting gateway ends another program's cancel on disconnect

**Found by** an independent model tester of the gateway's fixes, on a07cbe2.

**How it shows.** A host is lost with a FIX session of 7001=Y. The firm continues on the other host with a registered lane client, which is lost too. The first host's gateway
then logs the end of the registration, and that client's orders rest for good.

**Cause.** `LaneLink.hasNoOwnRegistration` is false in every local epoch, although `RegistrationTracker` has seen the other program's registration.

**Fix.** The end of a registration waits for the lane's catch-up, and is not sent if the last one in the feed is of another host or has another timeout than the gateway's.
The log names no sender, so the gateway has [a timeout of its own](start-ends-equal-registration.md).

**Test.** `GatewayRestartTest.aStartOnTheLeadingHostKeepsAnotherProgramsRegistration`, which failed before the fix.
