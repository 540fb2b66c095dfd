# What the open's finality waits for

## Problem

The p99 of finality in the open was 2.5-23 ms, and the target is 3 ms. The stage counters give means and maxima, but not what the slowest steps waited for.

## Method

A temporary patch wrote time marks to shared memory in every process, and a script joined them by block. The replicas are ranked for each block by the arrival of their votes.
The table is of the burst of `open.toml` on `b5364f78`: 32 otherwise idle CPUs (AMD EPYC), one disk, 9.5M steps/s in blocks of 8,000 steps, and 0.3% steal time. Cells are the median and the p99 in µs, weighted by steps.

| Phase | First replica | Third | Fifth | Mean in the slowest 3% |
|---|---|---|---|---|
| The step queue and the wait for the seal | | 412, 952 | | 524 |
| Encoding | | 341, 623 | | 333 |
| Five encryptions, and the earlier socket writes | 84, 272 | 154, 338 | 175, 359 | 177 |
| Loopback and the voter's wake-up | 50, 125 | 46, 144 | 47, 473 | 87 |
| Reading, decryption and validation | 72, 140 | 71, 200 | 75, 255 | 83 |
| The wait for the previous flush | 0, 910 | 0, 1,212 | 0, 1,919 | 1,019 |
| The flush thread's wake-up | 39, 96 | 41, 120 | 43, 201 | 40 |
| The write | 178, 690 | 180, 694 | 181, 761 | 423 |
| `fdatasync` | 154, 1,000 | 201, 1,184 | 210, 1,302 | 1,119 |
| The voter's second wake-up | 39, 135 | 42, 158 | 49, 448 | 83 |
| The vote, until it is read | 35, 276 | 41, 327 | 80, 334 | 80 |
| The notice | | 5, 87 | | |
| Total | | 1,756, 3,814 | | |

Two more runs had totals of 1,808 and 5,740 µs, and, with 2.9% steal time, 2,099 and 9,476 µs. After each run, the third of five C threads that wrote and flushed 24 KiB each millisecond ended
after 353-386 µs, with a p99 of 520-619 µs. With two loopback hops the limit is thus about 470 and 700 µs.

The block's size causes 0.75 ms of the median. The disk causes two thirds of the slowest steps' time, and the quorum hides none of it, because the five replicas share that disk.
In other runs, the slowest steps waited for a [stalled replication thread](bugs/preempted-compiler-stalls-callers.md).

## Smaller blocks

The encoder also sealed a block once it had a given count of steps. The count changed every 67 ms within each of three runs. Cells are the median and the p99 in ms.

| Steps | 2.6% steal time | 0.3% | 1.3% | Written bytes a step, by calculation |
|---|---|---|---|---|
| 8,192 (kept) | 2.7, 15.6 | 1.6, 3.3 | 1.9, 10.1 | 4.6 |
| 4,096 | 2.4, 15.7 | 1.3, 3.8 | 1.5, 6.6 | 6.7 |
| 2,048 | 2.1, 6.8 | 1.2, 3.4 | 1.4, 7.2 | 9.2 |

The median falls by up to 0.6 ms. On the quiet host the p99 does not, because the wait for the previous flush grows. Each flush also writes its padding and a gap of 12 KiB, so the log of a busy day would double. The commit "Seal a block at 2,048 steps" has that variant.

## A short time slice for spinning threads

Block tracepoints showed one cause of slow flushes. When a flush completes while others are queued, a kernel worker issues the next one, on the CPU of the disk's interrupt. It waited 2.3 ms there for a compiler's slice to end.
On 32 CPUs a witness spins on that CPU, so I expected a slice of 0.1 ms to shorten the tail. The slices changed every 67 ms within each of six runs. Cells are the p99 in ms.

| Threads with the short slice | Run 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Voters and flush threads (kept) | 4.6 | 2.6 | 2.2 | 2.9 | 4.0 | 3.0 |
| All pinned threads too | 4.7 | 3.5 | 2.2 | 4.7 | 2.6 | 2.5 |
| Compilers and appliers too | 5.4 | 3.4 | 2.8 | 3.7 | 3.0 | 2.8 |

There is no gain. No notice of these bursts was late, and their steal time was 0.04-0.7%. The even runs had no tiered compilation.

## Two replicas that do not help

One run each of the open on 32 otherwise idle CPUs, with the faults during most of the burst. The remaining three replicas are all needed, so none of their stalls is hidden.

| Two replicas | Steal time | Goodput | p99 | Maximum | Late notices |
|---|---|---|---|---|---|
| Paused | 0.4% | 9.7M/s | 5.2 ms | 15.2 ms | 4,020, or 0.02% |
| With slow disks | 0.5% | 8.3M/s | 5.2 ms | 15.0 ms | 911, or 0.005% |
| Paused, all on a tmpfs | 0.1% | 8.5M/s | 3.3 ms | 9.4 ms | 0 |

On 20 CPUs of a loaded host, the same runs had a p99 of 27, 17 and 4.1 ms, and 416,424, 215,137 and 3,627 late notices. The first had 7% steal time.

## What stands in the way

Under load and with little steal time, `fdatasync` alone has a p99 of 1.2-2.0 ms, against 0.5-0.6 ms with its write on the idle machine. Those runs had no tracepoints, so the host's share of that is unknown. The p99 of finality follows the steal time, and only a disk for each replica would let the quorum hide a slow flush.
