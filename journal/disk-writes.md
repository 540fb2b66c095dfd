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
