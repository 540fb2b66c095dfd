# One lane's registration changes used up the other firms' request rates

**Found by** an independent model tester of the book and the round, on 4f839d1.

**How it showed.** While lane 1 changed its cancel-on-disconnect timeout in a loop, half of the requests of a firm on lane 0 that kept to its rate got `rate_limit`.

**Cause.** A firm takes the tokens of 1 ms at once. After each step of the venue, `FirmGate.revokePermits` discarded every firm's unused ones.

**Fix.** Revoked permits go back to the bucket, after a venue step and after a penalty alike. Revoking only after some kinds of step would have left the loss for those kinds.

**Cost.** After a venue step, one division for each firm that has sent since the last.

**Test.** `FirmGateTest.venueStepsOfAnotherFirmUseNoneOfAFirmsRate`, which failed before the fix. The reproduction passed on 90f9340.
