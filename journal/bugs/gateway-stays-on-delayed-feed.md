# A feed that fell behind gradually delayed every FIX answer

- **Found by:** reading, and reproduced by a model developer.
- **Symptom:** While the delay of the link to one replica rose to 2 s, each answer took 2 s, for good, although four replicas were current.
- **Cause:** `FeedStallDetector` measured only the time without any delivery.
- **Fix:** The lane also changes its replica if the feed has not passed a final step within 0.5 s. That time doubles until the feed has caught up, and does not expire within one long step.
- **Cost:** A few needless handshakes while all replicas, or the gateway itself, are behind.
- **Test:** `FeedStallDetectorTest.aSteadyLagExpiresATimeoutThatDoublesUntilTheFeedHasCaughtUp`, written with the fix.
- **Reproduction:** With the fix, the slowest answer took 0.63 s, and the later ones at most 0.04 s.
