# Priority of the voter and flush threads

## Problem

In a local cluster, five replicas share eight CPUs with all compiler threads. `/proc/PID/task/*/schedstat` showed that the
voter and flush threads waited for a CPU two to four times as long as they ran. C2 alone used about 4 s of CPU in each replica.
With both threads at `SCHED_FIFO`, which needs a privilege, the wait fell to about a tenth of the run time.

## Options without a privilege

A C program woke every 400 µs on two CPUs beside three spinning processes, on a busy machine. One run each.

| Spinning processes | Waking thread | Wake-up delay p99 |
|---|---|---|
| Same session | Default | 3,370 µs |
| Same session | 100 µs slice | 1,468 µs |
| Same session, `SCHED_IDLE` | Default | 1,625 µs |
| Same session, nice 10 | Default | 99 µs |
| Own sessions | Default | 7,393 µs |
| Own sessions, nice 10 | Default | 7,925 µs |
| Own sessions, nice 10 | 100 µs slice | 63 µs |

I first used nice alone. The kernel's automatic grouping makes it void between sessions, and the launcher gives each process
its own. Now the voter and flush threads ask for a 100 µs slice, and compilers and appliers run at nice 10.

## In the cluster, no gain is shown

The burst of `open.toml` on a quiet 32-CPU machine, variants in turn. Each cell has finality p99 in ms, then the seconds for which
the virtual CPUs waited for the host during that round.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| No hints | 8.7 (8.9) | 4.9 (2.7) | 6.7 (5.7) |
| Both hints | 7.0 (3.9) | 10.5 (10.5) | 7.5 (5.4) |

The p99 follows the host's wait, not the variant. The same disk gives a p99 of 3.4-4.0 ms at 40M steps/s when only three
threads spin ([block-pipeline.md](block-pipeline.md)). The hints stay for the table above, whose same-session rows resemble
a two-core replica with a busy applier. That machine was not measured.

## A warm-up for replicas

On two-core replicas, notices were late mostly in the first seconds of load: 1.9-2.5% at 100,000/s, and then 0.03-0.15% at 1M/s. C2 used
4-8 s of CPU in each. A replica now applies scratch blocks and runs elections in memory at its start, at the applier's priority, and
compiles untaken branches. The network and disk code is still compiled under load.

The burst of `open.toml` on 32 CPUs, six runs each in turn. The new build also has [version 7](finality-admission.md) of the admission;
the two were not measured apart.

| | Late notices | p99, ms | Maximum, ms |
|---|---|---|---|
| `60d0d57` | 0.08, 0.20, 0.91, 1.30, 1.44, 16% | 8.1-41 | 11-226 |
| With the warm-up | 0.00, 0.00, 0.04, 0.08, 0.24, 0.54% | 5.0-9.1 | 9.1-15 |
| The third of five plain writers, 20 KiB a millisecond for 2 s, right after each run | 0 | 0.7-0.9 | 1.0-1.7 |

I had expected the disk to explain the rest. The writers do not show that, although they ran after the burst and not in it. The virtual CPUs
waited 1-13 s for the host in each run, and five replicas share eight of them.

## The applier has the normal priority again

Every FIX message waits for a replica's applier. While other programs took the replicas' CPUs, firms once could hardly log on for a minute: at nice 10, the applier gets a tenth of what each other runnable thread of its process gets.
The voter and flush threads now have [real-time priority](real-time-replicas.md), and gain nothing from that. Without the privilege they keep their short slice, but may wait longer, as in the first table.
I did not repeat the FIX case, or measure an unprivileged replica with this change.
