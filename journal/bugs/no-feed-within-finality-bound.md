# A venue whose links kept its finality bound served no feed

- **Found by:** the reproduction of a tracker's revoked reset of ids, which ended with a harness error on 0a17f88. It is a regression of the [fix for slow links](slow-replication-link-stays-current.md).
- **Symptom:** With `finality_bound_ms = 2000` and round trips of just over 0.5 s to all five replicas, no `TradingSession` became ready.
- **Cause:** Each replica took its link for delayed, and ended its subscriptions, although no other was ahead of it.
- **Fix:** A round trip within the finality bound is no lag.
- **Cost:** With a bound above 0.5 s, a replica whose link alone is slow can confirm a position that is up to that bound old.
- **Rejected:** A comparison with the quorum's round trip needs two more message fields, and would call a reader current at any delay that three links share.
- **Test:** `LagMonitorTest.aRoundTripWithinTheFinalityBoundIsNoLag`, which failed before the fix. The reproduction holds with it.
