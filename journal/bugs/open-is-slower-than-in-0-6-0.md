# A standby on one CPU slowed the open

- **Found by:** the nine alternating pairs below. `aaded7d1` lost seven, with a median of 6.3M/s against 8.2M/s for 0.6.0.
- **Cause:** On 32 CPUs, a local cluster has a third sequencer whose three threads share one CPU. It replays about 8M steps/s, and reports seldom. In 0.6.0 that ended its limit, and it fell up to 2.5M steps behind.
  [The repaired limit](standby-lag-is-not-limited.md) held for it, so the open ran at its rate, although the first standby was current.
- **Fix:** Only the most advanced standby of each lane directory has the strict limit. The others may lag 16 times as much.
- **Cost:** If a host's first standby fails too, the second can have about 5M steps to replay, or 0.6 s.
- **Result:** In [eight pairs](../../docs/performance.md#the-open), the medians are 8.6M/s and 8.5M/s. Admission shed at most 0.3M requests of a run, against up to 14.6M before.
- **Test:** `StandbyLagLimitTest.aSlightlySlowStandbyBesideACurrentOneDoesNotLimitAnOpen`, which admitted 8.1M of 10M without the fix.

## How it was found

Goodput alone could not separate the builds, because the host gives the round a whole core for 2-96% of a burst. So each run traced the [probe](../cpu-exchange.md) and the count of steps every 2 ms,
and only the mean rate on a whole core was compared, in M steps/s. The table omits runs with over 2% steal time.

| Build | Rate on a whole core |
|---|---|
| 0.6.0 | 8.5, 9.9, 9.1, 9.6, 10.6; later 10.1, 10.5, 9.7, 10.4, 9.9, 10.2 |
| `f3b245cf` | 10.3, 9.8, 9.4, 10.8, 10.2 |
| `7a12c687` | 9.5, 8.3, 9.6, 8.1, 7.7; later 8.8, 9.1, 9.8, 7.7, 9.9, 9.8 and 7.2, 9.2, 10.0, 9.6, 8.2 |
| The same with the standby rule of 0.6.0 | 9.5, 8.6, 8.4, 9.5 |
| With the book of `4498eca5` | 8.7, 8.3, 8.1, 8.2, 10.2, 10.6 |
| With that book's warm-up | 7.0, 8.7, 9.2, 8.7, 8.6, 10.1 |
| With that commit's round and CPU exchange | 8.6, 9.9, 9.7, 10.1, 9.6 |
| Without any standby limit | 9.3, 9.4, 10.1, 10.7, 10.1, 9.9 |

The rate had two levels, so I first suspected the compiler and the book's new warm-up. But the low level came with 9-15M requests shed by admission, and the high one mostly with under 5M.
I then suspected a lagging source replica, because the traced lag contradicted itself. It was the trace of two standbys in one list.

Two rows are not explained. The old rule was slow in two of four runs, whose shed requests were not counted. And the old round was never slow, which six runs can show by chance.

## The pairs of `aaded7d1`

The figures of 0.6.0 are in parentheses.

| Pair | Steal time | Goodput | BUSY | Late | Maximum | Late notices | BUSY at 5M/s |
|---|---|---|---|---|---|---|---|
| 1 | 0.1% (1.3) | 7.65M/s (6.98) | 80.9% (82.6) | 1,096 (965) | 43 µs (319) | 2,473 (169) | 11.3% (16.6) |
| 2 | 0.4% (0.1) | 7.48M/s (9.63) | 81.3% (75.9) | 1,342 (619) | 335 µs (36) | 1,668 (0) | 8.4% (9.1) |
| 3 | 1.0% (0.1) | 6.33M/s (8.75) | 84.2% (78.1) | 602 (1,481) | 53 µs (40) | 0 (2,760) | 19.6% (7.6) |
| 4 | 3.8% (9.6) | 4.97M/s (2.21) | 87.1% (92.3) | 2,540 (4,126) | 156 µs (457) | 395,140 (1,729,282) | 28.2% (41.3) |
| 5 | 1.3% (1.0) | 6.58M/s (7.53) | 83.6% (81.2) | 630 (1,256) | 52 µs (300) | 2,204 (0) | 18.7% (18.5) |
| 6 | 0.9% (0.9) | 5.75M/s (7.57) | 85.6% (81.1) | 955 (730) | 185 µs (94) | 15,799 (0) | 21.1% (15.8) |
| 7 | 0.1% (0.3) | 8.36M/s (9.36) | 79.1% (76.6) | 260 (808) | 49 µs (117) | 165 (1,068) | 7.3% (6.2) |
| 8 | 1.3% (0.7) | 5.39M/s (8.72) | 86.5% (78.2) | 1,536 (1,628) | 168 µs (174) | 2,053 (1,104) | 22.4% (6.9) |
| 9 | 0.4% (0.6) | 5.32M/s (8.24) | 86.7% (79.4) | 8,804 (314) | 20 µs (29) | 0 (2,670) | 21.4% (11.7) |
