# The open is slower than in 0.6.0 (open)

- **Found by:** [nine alternating pairs](../../docs/performance.md#the-open) of whole runs. `aaded7d1` lost seven, with a median of 6.3M/s against 8.2M/s. [`ff5432dc`](../cost-of-version-2.md) had been level.
- **What is known:** The book, the round and the lane client are level with `f3b245cf` in the rig, which has no replication, exchange of CPUs or freeze forecast. `wide_prices` and `fast_drift` lost nothing at the same rate, and their runs began at 2M/s instead of 100,000/s.
- **A part of the cause:** In five pairs with at most 1.3% steal time, admission shed 0.4-11.2M requests, against 0-3.8M. 11M is a seventh of the burst. [The limit on a standby's lag](standby-lag-is-not-limited.md) now also holds while the standby reports no progress, which is the likely reason.
  But the worst pair shed only 0.4M in that way. Its rates are those of a round on a shared core, which may be the host's doing or the exchange's.
- **Not tried:** Pairs of the commits between the two, and a trace of the round's CPU and of the standby's lag during the burst.
- **Test:** None, because only timed runs show it.
