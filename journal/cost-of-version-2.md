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
