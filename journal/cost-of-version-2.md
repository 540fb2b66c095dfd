# What the first fixes of 0.7.0 cost

These are alternating pairs of `bin/novara bench --workload workloads/open.toml` on a shared 32-vCPU AMD EPYC virtual machine that ran nothing else. Every run had `history_ok` and no revocation.

| Pair | 82712a5c at 40M/s: goodput, BUSY, late, maximum, late notices | ff5432dc |
|---|---|---|
| 1 | 6.70M/s, 82.5%, 2,187, 1,371 µs, 41,207 | 8.10M/s, 79.0%, 1,447, 68 µs, 0 |
| 2 | 10.9M/s, 72.2%, 1,069, 34 µs, 1,398 | 8.60M/s, 77.8%, 3,987, 52 µs, 0 |
| 3 | 8.42M/s, 78.3%, 2,584, 37 µs, 0 | 8.28M/s, 78.7%, 1,089, 155 µs, 0 |
| 4 | 8.22M/s, 78.9%, 1,168, 141 µs, 4,751 | 7.67M/s, 80.2%, 1,780, 64 µs, 1,608 |
| 5 | 6.85M/s, 82.2%, 2,061, 70 µs, 15,525 | 8.76M/s, 77.4%, 1,956, 34 µs, 1,310 |

The medians are 8.22 and 8.28M/s, so the runs show no cost at the peak. ff5432dc is slower in three pairs. The host took 3.2% and 1.2% of the CPU time from the first and last run of 82712a5c, which are its slowest.

| BUSY at | 82712a5c | ff5432dc |
|---|---|---|
| 100,000/s | 4.0, 0.5, 0.9, 0.6, 2.4% | 0.9, 2.0, 1.7, 0.9, 1.0% |
| 5M/s | 16.6, 15.2, 5.0, 5.1, 12.3% | 15.8, 9.3, 8.6, 13.2, 13.3% |

Both ranges overlap, but ff5432dc has more BUSY in three pairs at each rate.

| Path | What was added |
|---|---|
| Round | A comparison for a new venue's first step; the count of committed controls; the control of the tick size |
| Commit | Nothing |
| Client's poll | The stores that record what a callback has delivered |

The gateways and `trades` were not timed.

## With the later fixes

These are six alternating pairs of `open.toml`, with `82712a5c` and `5894c87b`. Every run had `history_ok`, and at most 0.9% steal time, but for 2.7% in the second of `82712a5c`.
Since `aaded7d1`, the round has one more field in a rejection's tag, the commit path another limit for a second standby, and a client's poll one more store in each commit of its state.

| | `82712a5c` | `5894c87b` |
|---|---|---|
| Goodput, M/s | 7.89, 6.11, 8.06, 9.03, 9.60, 9.59 | 7.74, 9.18, 8.40, 9.84, 6.67, 10.1 |
| BUSY, % | 80.3, 84.7, 79.8, 77.4, 76.0, 76.0 | 80.6, 77.1, 79.0, 75.4, 83.3, 74.7 |
| Late responses | 2,599; 2,011; 2,447; 574; 1,435; 1,516 | 1,413; 487; 769; 2,162; 2,781; 1,004 |
| Maximum, µs | 59; 790; 174; 42; 39; 52 | 81; 66; 35; 10; 81; 1,647 |
| Late notices | 0; 20,896; 1,591; 0; 1,751; 0 | 5,547; 1,803; 2,099; 0; 715; 1,714 |
| BUSY at 5M/s, % | 13.9, 18.9, 17.7, 6.3, 7.2, 9.0 | 19.8, 15.6, 11.9, 12.1, 16.9, 7.2 |

The medians of the goodput are 8.5 and 8.8M/s, which is within the noise. The median BUSY at 5M/s is 11% and 14%, and it was 11% and 13% in [eight earlier pairs](../docs/performance.md#the-open), so that may be a real cost.
The changes to the ingress and the gateways were not timed in pairs.

## With the last fixes

These are alternating pairs of `open.toml` with `5577a48a`: five with `82712a5c`, and three with the first working version, `3bd75c6`. Every run had `history_ok`.
Since `5894c87b`, admission compares one more time at each move of its gate. The round and a client's poll are unchanged.

| | `82712a5c` | `5577a48a` | `3bd75c6` | `5577a48a` |
|---|---|---|---|---|
| Steal time, % | 0.2, 0.3, 0.4, 4.1, 0.1 | 8.4, 0.8, 0.7, 0.2, 0.0 | Not reported | 1.2, 0.4, 0.2 |
| Goodput, M/s | 9.20, 9.16, 9.17, 5.78, 9.39 | 4.59, 8.39, 8.53, 10.3, 10.3 | 4.15, 4.49, 4.22 | 7.25, 9.84, 8.08 |
| BUSY, % | 77.0, 77.1, 77.1, 85.3, 76.5 | 87.7, 79.0, 78.7, 74.2, 74.2 | 89.6, 88.8, 89.4 | 81.9, 75.4, 79.8 |
| Late responses | 896; 1,589; 4,861; 27,193; 643 | 1,334; 778; 8,956; 818; 1,256 | 70,665; 73,317; 60,896 | 1,142; 762; 1,211 |
| Maximum, µs | 61; 30; 47; 383; 25 | 136; 89; 102; 13; 36 | 74; 103; 83 | 119; 147; 19 |
| Late notices | 0; 0; 1,043; 211,051; 0 | 680,060; 0; 0; 1,322; 0 | 884; 1,111; 0 | 919; 0; 0 |
| BUSY at 5M/s, % | 12.7, 10.5, 8.5, 24.3, 6.7 | 33.5, 20.3, 12.3, 6.1, 4.3 | 38.8, 41.8, 40.9 | 19.0, 12.7, 15.1 |

Beside `82712a5c`, the median goodput is 8.5M/s against 9.2M/s. In each of those pairs, the run with less steal time was the faster one. Beside `3bd75c6`, it is 8.1M/s against 4.2M/s.
