# A standby fell ever further behind the only replica with a slow link

- **Found by:** an independent model tester of [the previous correction](standby-refetches-on-slow-link.md), on real processes, in 3 of 3 runs. Release 0.4.0 changed its source.
- **Symptom:** With a log of 3.1 Mbit/s and a link of 2.2 Mbit/s, the standby lagged by 1.5 million steps after 30 s, and a failover took 1 s.
- **Cause:** It left a source only after a response that took two election timeouts. A saturated link always has a partial frame, which suspends the check of the source's status.
- **Fix:** After a response, at most twice in an election timeout, it asks the next replica if it lacks what was final at the last check and its lag has grown. No response is discarded, and it costs one comparison for each.
- **Test:** `FollowerLagTest`, which failed before the fix.
- **Reproduction:** It passes.
