# One paused replica delayed FIX answers by over a second

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** New and Canceled took 1.0 to 1.5 s, against 0.03 to 0.07 s in 0.4.0. Another tester found that a replica whose flushes took 3 s delayed each answer by 6 s, for good.
- **Cause:** Each answer [waits for the feed](fix-acknowledgement-time.md), which leaves a silent replica after 1 s.
- **Fix:** `FeedStallDetector` changes the replica once the lane has known an awaited step to be final for 0.1 s, in which the feed delivered nothing. The timeout
  doubles until it delivers, because every replica needs time for a long step. Cost: a needless handshake after such a step.
- **Test:** `FeedStallDetectorTest`, and `LaneAvailabilityTest.aFeedLeavesAPausedReplicaBeforeItsTimeout`, which failed before the fix.
- **Reproduction:** Both pass.
