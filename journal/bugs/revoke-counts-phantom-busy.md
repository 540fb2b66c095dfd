# A detached lane counted 2^24 requests as BUSY

**Found by** an independent model tester of the key commands, on 59f5eee.

**How it showed.** After each `lane revoke`, `status` and the metrics showed 16.7 million more requests and BUSY answers.

**Cause.** The counters add the difference of the tail words modulo 2^24, and a detached lane shows a tail of 0. A detachment after damage did the same.

**Fix.** A tail of 0 is not counted. The next one counts from the last tail or from 0, whichever gives less, because the lane returns with its old file or a new one.
Ignoring jumps above the ring's capacity would have dropped real requests, since a lane is counted only about every 10 ms. It costs one branch every 200 µs.

**Test.** `RoundEngineTest.detachmentCountsAsNoRequest`, whose two cases failed before the fix. The reproduction passed on 25be79c.
