# A whole day

## Problem

`scripts/run-day` offers 10M requests/s, with a fault every 30 s, prunes and a backup. It had run only for minutes. At its full length, on an idle machine with 32 CPUs and 24 GB of free disk, it filled the disk in 170 s.
The cluster behaved as documented: the replicas stopped voting, and `status` named the full disks. But the day could not end.

## Causes

| Attempt | Segments that the prunes removed, of those written | Cause |
|---|---|---|
| `b5364f78` | About 20 of 80, and none left the disk | `bench` pruned the five replicas in turn, on the thread of its history check, with the 5 s timeout of a status query. A prune under load takes longer, and after a timeout `bench` kept the archive. |
| Each replica is pruned on a thread of its own, with the `prune` command's timeout | 33 of 79 | The history check, the prunes and lagging appliers were waiting for the disk: 10,000 reads a second, of 30 KB on average. |
| The read-ahead continues across gaps | 46 of 55, with a constant backlog | |

**The second cause was in the product.** Reads bypass the page cache, and `FileWindow` doubles its read-ahead up to 1 MiB while they are sequential. Each flush group is followed by a gap of 12 KiB, so that a torn write
cannot damage its neighbor. The next group's header therefore lay beyond the window, which counted as a seek and ended the read-ahead. Every reader that missed the cache of recent groups made one read for a header and one for its blocks.
`ReadAheadTest` counted 568 reads for 400 groups. A skip of up to one write unit now counts as sequential.

My first guess was that one thread cannot replay 7M steps/s with the history's digests. It can, in about half of a CPU: its stack showed a read in five of eight samples.

## The first complete day

With both fixes (`65234a74`), 14.0 billion requests in 1,400 s gave 9.8 billion steps, through 47 faults and 19 elections. The history and the backup were right. The goodput was 6.84M/s, with 30% BUSY.
1.3M responses were late, and the slowest took 343 µs. Finality had a median of 2.5 ms, a 99th percentile of 15.5 ms and a maximum of 55 ms: 2.5% of the notices were late, while the one disk also served five prunes and the history check.

The script still failed, because its memory check had no samples: it looked for processes named `replica`, and `bench` starts `bench-replica` when a run has faults. It was right not to pass without samples.

## The second day

`879222dc` ran on a busier machine with Zen 3, and passed all three checks: the history, the backup and constant memory. It applied only 8.7 billion of 14.6 billion requests, so **neither day reached 10 billion steps.**
[The manual](../docs/performance.md#a-whole-day) has its figures. The first day's outages were 3.0-18.7 ms after ten kills, and 6.7-11.8 ms after nine pauses.
