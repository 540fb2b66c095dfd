# `isCurrent()` was true for a stale book

**Found by** an independent model tester of the client library's fixes, on 94c4053.

**How it showed.** A program that polled every 5 s saw `isCurrent()` without a bid that had been final for 5 s, while its replica was paused.

**Cause.** Heartbeats that had waited in the socket counted as fresh.

**Fix.** A heartbeat is dated by [the last round trip](paced-feed-never-current.md) before it. After a pause, a program must poll for up to 100 ms more to see `isCurrent()`.

**Failed attempt.** A flag that a pause between polls set, and an empty poll cleared. Another independent model tester showed on 138fdb5 that it missed time in callbacks, and stayed set for a reader
that waits on a busy venue. `FeedReaderTest.heartbeatsThatWaitedForACallbackConfirmNothing` and `isCurrentAgainAfterAPauseAlthoughNoPollIsEmpty` failed with it.

**Test.** `FeedReaderTest.heartbeatsThatWaitedForAPollConfirmNothing`, which failed before the fix. `connectsAndLeavesSilentAndPartitionedReplicasAtAnyPollInterval` had
asserted the wrong answer for its longest interval, and now expects false there.

The three reproductions pass.
