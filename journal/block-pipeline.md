# Block size, seal interval and fan-out

The figures come from a quiet 32-CPU machine with one disk. Unless stated, they are from `ReplicationBenchmark`, which
replays a trace of the open workload through encoding, admission, TCP and five flushing replicas. Bytes are those on disk,
with headers and the padding of each flush.

## Block size

| Steps per block | Offered | Final | Bytes per step | Finality p50, p99 |
|---|---|---|---|---|
| 1,024 | 40M/s | 25.2M/s | 3.12 | 3.9, 5.0 ms |
| 8,192 (kept) | 40M/s | 39.4, 37.6, 39.8M/s | 2.50 | 1.6-2.2, 3.4-4.0 ms |
| 8,192 | 100M/s | 40.6M/s | 2.50 | 3.2, 4.0 ms |

No step was late in these runs. The limit of 40.6M/s is probably the one encoder thread, as the rate falls with the block
size; I did not profile it.

## Seal interval

A block is sealed one interval after the previous one, not one interval after its first step, so a lone step never waits.
One run each; the cluster's figures are from the burst of `open.toml`, at 3-4M steps/s.

| Interval | Alone at 5M/s: bytes per step | Alone: p50, p99 | Cluster: p99 |
|---|---|---|---|
| 100 µs | 4.20 | 1.2, 1.8 ms | 8.5 ms |
| 250 µs | 3.19 | 1.3, 2.0 ms | 8.0 ms |
| 500 µs | 3.17 | 1.4, 2.1 ms | 6.8 and 3.3 ms |
| 1,000 µs | | | 7.1 ms |

The cluster's differences are within its noise. A block costs five socket writes of about 21 µs each and wakes two threads on
each replica, so 500 µs halves that work for 0.1 ms of latency. On two-core replicas that work made notices late, so the
interval is now 1 ms ([separate-machines.md](separate-machines.md#our-own-causes-of-late-notices)).

## All five, or four and a relay

The sequencer's whole uplink was limited to 200 MB/s with a delay of 1.5 ms, at 40M/s offered. For the relay, a temporary
change never streamed to replica 4, which then fetched from its peers.

| Fan-out | Final | Finality p99 | Late |
|---|---|---|---|
| All five (kept) | 16.0M/s in all three runs | 5.3-5.7 ms | 0.10-0.14% |
| Four and a relay | 20.0M/s in all three runs | 5.5-6.7 ms | 0.14-0.16% |

Admission filled the link in both cases, and the relay gains the expected quarter. It was not kept, and not committed.
With it, two failures among the four stall finality until the fifth has caught up, while any two must cost nothing. And an
uplink of 550 MB/s carries five copies of 30M steps/s, more than the rounds apply.

## The path alone, on release 0.1.0

Measured on commit `644154a`, whose frames were not encrypted, and not repeated since.

| 8 virtual CPUs (AMD EPYC), one disk, one run each | Final steps | Bytes per step on disk | Finality p99 | Maximum | Late |
|---|---|---|---|---|---|
| 10M/s offered | 10.0M/s | 2.50 | 2.4 ms | 8.4 ms | 0 |
| 20M/s | 19.9M/s | 2.50 | 2.9 ms | 14.6 ms | 0.19% |
| 40M/s | 38.8M/s | 2.50 | 4.8 ms | 7.8 ms | 0 |
