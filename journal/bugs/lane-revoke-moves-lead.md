# Revoking a lane moved the lead to the revoked process's host

**Found by** an independent model tester of the key commands, on 59f5eee.

**How it showed.** One second after `lane revoke` of an idle process on the standby's host, the lead moved there, and the real clients got BUSY.

**Cause.** `ClientMonitor` took any change of the tail word for a request, also its change to 0 in the lane's new file.

**Fix.** A word of 0 is no change. It costs nothing.

**Test.** `ClientMonitorTest.theZeroedWordsOfADetachedLaneAreNeitherAClientNorARequest`, which failed before the fix. The reproduction passed on 25be79c.
