# A feed that fell behind gradually delayed every FIX answer

- **Found by:** reading, and reproduced by a model developer.
- **Symptom:** While the delay of the link to one replica rose to 2 s, each answer took 2 s, although four replicas were current.
- **Cause:** `FeedStallDetector` measures only the time without any delivery.
- **Failed attempt:** The lane also changed its replica if the feed had not passed a final step within 0.5 s, a time that doubled. The slowest answer then took 0.63 s. But an independent model tester
  showed that, under load, it left replicas that were delivering a backlog. Each change discarded a replay, and orders waited for over 10 s. It was reverted.
- **Fix:** The feed client [leaves a delayed link](delayed-feed-link-keeps-reader.md) itself, and never during a replay. A round trip of up to 0.5 s is tolerated, and delays each answer.
- **Test:** `DelayedLinkTest`.
- **Reproduction:** Behind a delay that grew to 3 s, each answer took 3.0 s. With the fix the slowest took 0.77 s, and the last ones 0.03 s.
