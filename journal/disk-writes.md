# Direct writes into growing files

## Problem

Five local replicas each write up to 130 MB/s to one disk, and the third-fastest flush is in every
finality time. Earlier measurements favored blocks that were written before, but left out the cost of
writing them.

## Measurement

Five C threads on one virtio disk (ext4 without a journal), each with one write and `fdatasync` of whatever
is due. Flush time in ms, two runs of 1 s each, on a lightly loaded machine.

| Writes | File | p50 at 30 MB/s | p50 at 130 MB/s | p99 at 130 MB/s |
|---|---|---|---|---|
| Direct | Growing | 0.68, 0.54 | 0.86, 0.68 | 2.07, 1.09 |
| Direct | `fallocate` | 0.52, 0.56 | 0.74, 0.75 | 1.68, 1.65 |
| Direct | Zeroed before the run | 0.38, 0.37 | 0.40, 0.44 | 0.88, 1.42 |
| Direct | Zeroed, and the next file zeroed meanwhile | 0.36, 0.38 | 1.27, 0.99 | 3.52, 3.91 |
| Buffered | Growing | 0.78, 0.90 | 8.01, 4.25 | 17.87, 12.22 |
| Buffered | `fallocate` | 0.76, 0.64 | 0.78, 1.09 | 2.53, 5.32 |
| Buffered | Zeroed before the run | 0.50, 0.41 | 0.47, 0.64 | 1.92, 3.45 |
| Buffered | Zeroed, and the next file zeroed meanwhile | 0.51, 0.40 | 1.23, 1.55 | 8.53, 9.06 |

Direct writes win in nearly every pair. `fallocate` gains nothing over a growing file. Zeroed blocks are
best, but at the full rate nobody can zero them.

## A wrong guess

I first zeroed the next segment only while the log was below 38 MB/s (3a426ee). In the real cluster at 2M
steps/s that lost. In the two calm rounds of [flush-latency.md](flush-latency.md), finality p99 was 8.6 and
5.5 ms with the zeros, and 7.5 and 4.4 ms without. The mean flush was 1.4 and 1.1 ms against 1.2 and 0.8 ms.
Those runs ended within the first segment, so they paid the cost and saw no gain; the gain is at most the
0.2 ms above. 964a36f removed it.

## First decision

Direct writes into a growing file. A background thread creates and links the next file, so a roll is one
write and one flush like any other. Direct I/O bypasses the page cache, so readers get the last 32 MiB from
a ring in memory. On a file system with a journal, each flush of a growing file also commits the journal.
That was not measured.

## Zeroed files for bursts

With real-time priority, the flush became the largest part of finality: 0.74 ms of a median of 2.1 ms. A flush into new space took 3.4-3.9 device writes, against 2.1 into written blocks.

| Option | Outcome |
|---|---|
| Recycle the files that a compaction replaces | It needs no zeros. But a reader, a backup or a hard link in the archive can still have the old file, and would see it overwritten. Only a light load has compactions. |
| A fixed circular file for the flushes, with segments written later | It would work at any load, but doubles the bytes of a burst on a disk that five replicas share. Not built. |
| Zero every segment | It [lost](#a-wrong-guess), and doubles the 16 MB/s that a light load writes all day. |
| Zero files only while the log is idle | It would look good in a benchmark, which starts idle. A real light load would use the files up before the open. |
| Keep six zeroed files for bursts, and write them under a light load | Chosen. The format and recovery are unchanged, because a hole reads as zeros too. |

A burst must not wait for the end of the active segment, which at 10M/s lasts as long as the whole open. So the maintenance thread replaces the spare when it sees 1M steps/s, and the writer then rolls at once.
A load that stays above that rate uses the files up, and is then flushed into new space as before.

`ReplicationBenchmark` at 15M steps/s, with a prototype that zeroed the whole segment before the run. The runs are in their order, and builds used the same disk.

| File | Seal interval | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|---|
| New | 1 ms | 1.6 | 2.8 | 6.3 |
| Zeroed | 1 ms | 1.1 | 2.9 | 54.4 |
| Zeroed | 0.5 ms | 1.1 | 1.8 | 5.5 |
| New | 0.5 ms | 1.8 | 3.1 | 7.7 |
| Zeroed | 1 ms | 1.2 | 2.6 | 7.0 |

These are all whole runs with bursts of the open, on 20 CPUs, in their order. Builds kept the other 12 CPUs at a load of 30-200, and used the same disk. The mean flush covers the whole run.

| Files | Fault | Steal time | Applied, M/s | Mean flush, ms | p50, ms | p99, ms | Late notices |
|---|---|---|---|---|---|---|---|
| New | A paused sequencer | 0.03% | 9.8 | 0.74 | 2.1 | 4.7 | 0.64% |
| New | A killed sequencer | 0.16% | 4.3 | 0.77 | 2.0 | 5.6 | 0.50% |
| Tmpfs, new | None | 0.03% | 9.2 | 0.08 | 1.2 | 1.7 | 0 |
| New | A pause and a kill | 0.08% | 6.2 | 0.73 | 2.1 | 4.0 | 0.18% |
| Zeroed | A pause and a kill | 0.03% | 9.6 | 0.38 | 1.4 | 2.9 | 0.35% |
| Zeroed | Three pauses and a kill; [a stall of 950 ms](failover.md#an-outage-that-the-benchmark-caused) | 1.0% | 2.6 | 1.02 | 1.9 | 971 | 10% |
| New, without the real-time limiter | Three pauses | 0.05% | 9.7 | 0.56 | 1.6 | 2.4 | 0.11% |
| Zeroed | A paused and a slow replica | 0.02% | 10.1 | 0.67 | 1.7 | 9.0 | 0.67% |
| Tmpfs, zeroed | Two paused replicas; an unpinned monitor ran | 0.07% | 10.5 | 0.09 | 1.2 | 6.6 | 0.026% |
| Zeroed | None; the same monitor ran | 0.13% | 3.1 | 0.59 | 2.8 | 20.2 | 3.3% |
| Zeroed | Three pauses and a kill | 0.13% | 9.1 | 0.51 | 1.7 | 5.7 | 0.31% |
| Zeroed | None | 0.20% | 11.2 | 0.56 | 1.8 | 9.2 | 0.87% |
| Tmpfs, zeroed | Two paused replicas | 0.04% | 12.5 | 0.06 | 1.0 | 1.8 | 0.030% |

The zeroed files shorten the usual flush and the median. They show no gain in the p99 or in late notices on this busy host, so the targets of 3 ms and 0.01% are not met here.
The cost of writing the zeros is unresolved too. At 0.3M steps/s, in turns, the p99 was 4.1, 15.4, 3.2 and 2.9 ms without it, and 12.3, 10.2 and 4.0 ms with it.
The seal interval stays at 1 ms: a shorter one doubles the flushes of a light load, and gained in only one run.

Three later pairs ran the open without a fault, in turns, with and without the pool in one build. The load on the other CPUs was about 150, and the steal time 0.01-0.16%.

| Pair | Files | Applied, M/s | Mean flush, ms | p50, ms | p99, ms | Late notices |
|---|---|---|---|---|---|---|
| 1 | New | 13.7 | 0.77 | 2.3 | 8.6 | 0.72% |
| | Zeroed | 8.6 | 0.55 | 1.6 | 9.6 | 0.97% |
| 2 | New | 9.7 | 0.85 | 2.4 | 8.1 | 0.51% |
| | Zeroed | 10.9 | 0.41 | 1.5 | 6.8 | 0.41% |
| 3 | New | 14.4 | 0.62 | 1.7 | 3.0 | 0.07% |
| | Zeroed | 7.8 | 0.59 | 1.8 | 3.8 | 0.45% |

Two of the pairs applied much less with the pool. It writes nothing during a burst, and the round's rate varies that much with the state of its core, but three pairs do not exclude a cost. That needs an idle host.
In several runs the latest notice took far longer than any timed stage, such as 47 ms against 17 ms on a tmpfs. So some lateness arises in the replication thread or in the clients' polling, which have no timer.

### On an idle host

Six more pairs ran the open on 32 otherwise idle CPUs, each with the pool first. The even pairs had no tiered compilation. Cells have the goodput in M/s, the p99 of finality in ms, and the steal time.

| Files | Pair 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Zeroed | 5.6, 8.9, 5.5% | 4.7, 9.9, 3.0% | 6.5, 4.4, 0.4% | 6.3, 5.3, 1.3% | 8.5, 4.6, 0.2% | 8.6, 2.9, 0.2% |
| New | 4.9, 12.7, 5.1% | 5.4, 7.5, 1.6% | 8.7, 5.5, 0.5% | 8.4, 8.1, 0.3% | 8.7, 4.1, 0.2% | 7.9, 4.1, 0.1% |

Goodput follows the steal time. Up to 0.5% its median is 8.5M/s with either kind of file, and only pair 3 suggests a cost. The p99 was lower with the pool in four pairs, so the pool stays. A cost of a tenth is still not excluded.
