# A bare resume step beyond a new state file hid a restore

**Found by** an independent model tester of the client library's fixes, on 94c4053.

**How it showed.** A state file that had started after a restore accepted a later step from before it. The firm kept ten lost orders as final, and missed a fill.

**Cause.** `ResumeCheck` took every step from the state's start on for one that it had delivered.

**Fix.** The step must also be at most one past the state's position. A firm whose state file is older than its stored step must name the incarnation on a restored venue.

**Test.** `ClientStartTest.bareResumeStepBeyondThePositionOfAStateThatStartedAfterARestoreIsRefused`, which failed before the fix.

The reproduction passed on fdee6f3.
