# `isCurrent()` was true for a stale book

**Found by** an independent model tester of the client library's fixes, on 94c4053.

**How it showed.** A program that polled every 5 s saw `isCurrent()` without a bid that had been final for 5 s, while its replica was paused.

**Cause.** Heartbeats that had waited in the socket counted as fresh.

**Fix.** After a pause of over a timeout, heartbeats confirm nothing until a poll has found the socket empty. Such a program must poll for up to 100 ms more to see `isCurrent()`.

**Test.** `FeedReaderTest.heartbeatsThatWaitedForAPollConfirmNothing`, which failed before the fix. `connectsAndLeavesSilentAndPartitionedReplicasAtAnyPollInterval` had
asserted the wrong answer for its longest interval, and now expects false there.

The reproduction passed on fdee6f3.
