# A starting gateway ends another program's cancel on disconnect (open)

**Found by** an independent model tester of the gateway's fixes, on a07cbe2.

**How it shows.** A host is lost with a FIX session of 7001=Y. The firm continues on the other host with a registered lane client, which is lost too. The first host's gateway
then logs the end of the registration, and that client's orders rest for good.

**Cause.** `LaneLink.hasNoOwnRegistration` is false in every local epoch, although `RegistrationTracker` has seen the other program's registration.

**Fix.** Not tried yet. The tester proposes to use `mayBeRegistered` in local epochs too, once the lane has recovered and before the change is sent.

**Test.** `GatewayRestartTest.aStartOnTheLeadingHostKeepsAnotherProgramsRegistration`, expected to fail.
