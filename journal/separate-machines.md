# Runs on separate machines

## Set-up

Two clusters, A and B, of AMD EPYC virtual machines on shared hosts: two with 8 CPUs for a sequencer and a guard each, and
five with 2 CPUs for the replicas. Traffic goes through a user-space tunnel that uses the machines' own CPUs. Power loss
needs a loop-mounted ext4 volume; the finality runs use the root disk unless stated. Load is `steady.toml` with other phases.

| Links from the sequencer host | Round trip p50, ms | p99, ms | One TCP stream, MB/s |
|---|---|---|---|
| A | 2.1-3.6 | 4.6-7.9 | 45, 77, 86, 154, 207 |
| A, one replica replaced | 1.1-1.7 | 2.3-4.8 | 67, 78, 209, 232, 238 |
| A, after the run with slow replicas | 1.2-2.1 | 2.9-7.5 | 66, 88, 178, 203, 239 |
| B | 2.6-3.7 | 7.3-9.3 | 64, 67, 161, 180, 182 |

The mean flush under load was 0.3-1.5 ms on the root disk, and 1.3-2.3 ms on the loop volume. The wire carried 3.5 bytes a step.

## Safety

| Run | Faults | Result |
|---|---|---|
| `bench`, 3M/s, 59M steps | Power loss of one replica, of three, of five | History ok, nothing revoked. Service resumed 5.3 and 4.4 s after it stopped; the replicas were started after 2-3 s. |
| Audit, 448,352 steps | Two replicas cut off; the leader cut off with two replicas; one-way partitions in each direction; a full disk for 9 s; power loss of all seven machines, with the lanes deleted | All promises held; 145 results and events were revoked. `status` named the full disk, and that replica resumed by itself. |
| 1M/s on the leader's host | That host cut off three times, paused once, destroyed once | Failover in 60, 50, 60, 60 and 80 ms. Each adopted log reached past the last final step that the old host had reported. This compares positions, not contents. |
| `bench`, 1M/s | A replica destroyed, and replaced with an empty disk | Synced 1.3 s after it joined, at about 8M steps. History ok. |
| Audit, 90 s, 3.07M steps | Random and overlapping: 15 power losses of replicas, 14 one-way partitions, 2 pauses | All promises held. |
| The same record, 45 s more | 3 power losses of a replica, 6 one-way partitions of sequencers, 5 pauses | **P3 broken:** 3 missing delay notices. The other promises held. |

Neither random schedule drew a power loss of a sequencer host.

## Bugs

- **A missing delay notice.** A final result is reported only after its events, and the client enters one new epoch per poll.
  Such a poll made no callback, although the result was past the bound. A poll without callbacks now announces the delay.
  The three results were among the first 101 steps after a restart in a new epoch. The record was not kept, so the cause is
  inferred from that and from a unit test with the same symptom. The schedule was not run again.
- **An absent `commit_trace_directory`** stopped sequencers and guards at start-up. They now create it.
- **A superseded sequencer stood again at once**, and pre-empted the live candidate, which cost about 20 ms. It now waits.

## Finality

Rates are in millions a second. "Late" is per 10,000 notices. Every run's history was ok.

| Run | Offered | Goodput | BUSY | Late | p50, ms | Max, ms |
|---|---|---|---|---|---|---|
| A, loop volume, six rates together | 4.1 | 1.8 | 56% | 164 | 5.3 | 23.8 |
| A, first run on the root disk | 0.1 | 0.09 | 11% | 3.1 | 3.1 | 10.7 |
| | 1 | 0.90 | 10% | 0 | 3.0 | 9.5 |
| | 3 | 2.58 | 14% | 0 | 3.0 | 8.5 |
| | 7.8 | 5.11 | 34% | 89 | 3.2 | 15.3 |
| A, 7 minutes later, with the freeze forecast from here on | 3 | 1.91 | 36% | 100 | 3.1 | 19.1 |
| | 5 | 2.21 | 55% | 271 | 3.1 | 17.3 |
| | 7.4 | 2.49 | 66% | 191 | 3.5 | 15.4 |
| A, 15 minutes later | 1, 3, 6.9 | 0.77, 1.68, 1.90 | 22%, 43%, 72% | 92, 225, 128 | 4.1-4.5 | 16.6 |
| The same without the forecast | 1, 3, 7.0 | 0.74, 1.82, 2.28 | 25%, 37%, 66% | 147, 327, 260 | 3.9-5.2 | 16.9 |
| A, loop volume, while a replica is replaced | 1 | 0.71-0.75 | 24-27% | 87-159 | 5.0-5.2 | 15.3 |
| Its first phase, in which `bench` waited 752 ms for recording space | 1 | 0.50 | 46% | 709 | 5.6 | 773 |
| B | 1, 2, 4, 6.9 | 0.47, 0.99, 0.69, 1.28 | 51%, 48%, 81%, 81% | 433, 413, 866, 380 | 4.8-5.5 | 18.8 |
| B, burst of `open.toml` x 0.25, host with 13% steal time | 9.8 | 0.01 | 99.7% | 4,822 | 9.8 | 91.3 |
| B, that host, links capped at 24 Mbit/s | 3 | 0.01 or less | 99% | 5,576-8,141 | 10-16 | 72.1 |
| B, burst of `open.toml` x 0.25, the other host | 7.6 | 4.02 | 47% | 20 | 3.3 | 11.8 |

The capped run shows nothing about admission: that host was as slow without the cap. Its raw round trip under load was 5-6 ms,
against 2-3 ms from the other host. At 2M offered, with 26-30% steal time on two or more
replicas, phases without a fault gave 0.87-1.38M/s and 1.8-6.4% late; with paused or slow replicas, 0.63-1.07M/s and 4.4-7.2%.

Four shorter runs read only the sequencer's counters, in phases of 2 s:

| Cluster A | Offered | Final | Late |
|---|---|---|---|
| Defaults | 5 | 2.2-3.0 | 0-9 |
| No forecast | 3 to 12 | 1.8-5.4 | 121-196 |
| `bound_us = 50`, a block each 1 ms | 3 to 12 | 1.6-5.3 | 29-340 |
| `bound_us = 50`, a block each 500 µs | 3 to 12 | 0.3-2.5 | 152-1,024 |

The longer seal interval halves the flush thread's CPU time, from 23% to 12%. One pair of runs on changing hosts does not show
that it lowers the late count, so it was not kept.

## Why notices are late

A probe process on the replicas stalled for 4-16 ms, often at multiples of 100 ms, which suggests a CPU quota on the host.
Slow flushes and late steps fell at the same times. Steal time reached 30% under load, and 55% on an idle replica.
Shedding cannot remove such stalls, but each late probe still cuts the admission window to a quarter. In the worst phase on A its
median was 1,379 steps, with 0.29M/s final and 10% late. [finality-admission.md](finality-admission.md) has the change that was tried.

In the best run the limit was the round thread: 7.0M requests were BUSY for `overload`, `deadline` or `rollback`, and 1.4M for `finality`.

## Elections without a fault

With a standby on the second host, an election followed nearly every `bench` run, about 2 s after its load ended. My first guess was
the history check's download. But without Novara, deleting a 2 GB file in shared memory stalled that machine's network 2.1 s later, for
31, 75 and 50 ms in a row. The guest probably returns free pages to its host then. That exceeds the election timeout of 50 ms.
One more election came while `bench` was starting.

`bench` then runs against a standby, and fails after 63 s with "the resting orders were not loaded". It now names that cause when it starts.

## Sustained load

The first attempt, on the slow host of B, finalized 0.03-0.14M/s and was stopped after 80 s. In it the standby stood once, and lost.
The second did not start, because of such an election. The third finalized 2.55M of 4M/s, with 2.8% late.
It lasted 464 s instead of 10 minutes. The links were not capped again on a calm host, so admission against an unknown link limit
is shown only by the model.

## Our own causes of late notices

A third cluster, C, of the same shape. I had blamed the machines alone, and that was wrong. A plain TCP echo to the five replicas, one
message each 500 µs, had its third answer within 10.2 ms in all of 48,000 rounds, while Novara had 1.4-2.0% late. A temporary trace of
each seal and vote, and `schedstat`, showed two-core replicas that were 60-95% busy. Per second of load the applier took 0.3-0.8 s,
the flush thread 0.2-0.3 s, the tunnel 0.2 s, the voter 0.1 s and C2 up to 0.4 s. The voter waited for a CPU as long as it ran.

| Change | Goodput at 1, 3 and 7-9M/s offered | Late notices | Kept |
|---|---|---|---|
| None | 0.71, 1.69, 2.67 | 2.0, 1.5, 1.4% | |
| Draft of [version 6](finality-admission.md) of the window, two runs | 0.75-0.79, 2.08-2.24, 3.12-3.69 | 0.5-4.2, 0.4-1.5, 0.8-0.9% | Yes |
| That, and no final notice between two blocks, two runs | 0.84-0.88, 2.26-2.47, 4.30-4.75 | 0.5-0.8, 0.4-0.5, 0.3-0.4% | Yes |
| Both, with applier and compilers at `SCHED_IDLE` | 0.77, 1.89, 2.69 | 2.9, 5.2, 8.4% | No |
| That, with idle spinners so that no virtual CPU halts | 0.82, 2.08, 3.24 | 0.9, 1.8, 2.7% | No |

The notice was due 400 µs after the last message, and a block came every 500 µs, so under load it went alone, against its comment.
BBR held the congestion window at about 18 packets, whatever their size, so the count of messages probably limits a stalled stream too.
Reno made no difference to the plain echo.

Runs differ too much for smaller effects, so the seal interval changed every 268 ms within a run. Two runs at 8-9M/s offered, from the trace:

| Seal interval | Final, M/s | Seal to third vote, p99 | Late |
|---|---|---|---|
| 500 µs | 4.28, 4.05 | 10.2, 11.0 ms | 1.30, 2.77% |
| 1,000 µs (kept) | 4.68, 4.49 | 7.2, 8.3 ms | 0.10, 0.40% |
| 1,500 µs | 4.68, 4.60 | 6.5, 8.6 ms | 0.01, 0.66% |

The three kept changes together (7161e23) against the same build without them, in turn, at 1, 3 and 8-9M/s offered:

| Pair | Before: goodput | Late notices | After: goodput | Late notices |
|---|---|---|---|---|
| 1 | 0.85, 2.42, 4.39 | 0.30, 0.04, 0.01% | 0.88, 2.39, 3.73 | 0.35, 0.06, 0.03% |
| 2 | 0.71, 2.05, 4.27 | 1.43, 0.72, 0.28% | 0.84, 2.28, 4.26 | 0.82, 0.04, 0.05% |
| 3 | 0.81, 2.28, 3.91 | 1.97, 0.14, 0.35% | 0.92, 2.59, 4.76 | 0, 0.03, 0.05% |

On calm hosts (pair 1) they gain nothing. Single runs of 10 s at 8-9M/s offered:

| Variant | Goodput | Late responses | Late notices | Maximum |
|---|---|---|---|---|
| Defaults | 5.35M | 60,644 | 0.07% | 14.8 ms |
| A snapshot every 2M steps instead of 200M | 5.59M | 47,260 | 0.10% | 17.2 ms |
| Round thread and guard at `SCHED_FIFO` | 3.78M | 33,157 | 0.15% | 14.0 ms |

Segment rolls were not measured apart; these runs had about two each. Later one sequencer host got 9% steal time. There,
a capped link gave 0.45M/s with 34% late, and two replicas down gave 0.05, 0.00 and 0.03M/s with 45-94% late. On the other host the same faults
gave 1.40M and 2.17M/s.

## The audit on cluster C

| Schedule | Steps | Epochs with steps | Revoked | Result |
|---|---|---|---|---|
| Trickle, all kinds | 23,134 | 15 | 2 | Held |
| Peak of 12.6M/s, all kinds, three power losses of every machine | 2.70M | 8 | 121 | Held |
| Without the fix of the delay notice: kills and pauses of clients, partitions of sequencers | 507,994 | 17 | 223 | Held, so it misses that bug |
| Without the fix: clients stay away for four epochs | 134,621 | 26 | 0 | **P3 broken 32 times** |
| The same with the fix | 152,017 | 28 | 0 | Held |
| The same kind at a peak of 2.8M/s, with power losses and partitions | 1.80M | 18 | 0 | Held |
| Peak of 11.7M/s, all kinds, with the feed fixes below | 4.03M | 7 | 2,244 | Held |

That confirms the inferred cause of the missing delay notices. Only one replica in each schedule had its files damaged, which keeps
the schedule inside the fault model.

## A slow replica kept its subscribers

With one disk at 2 MiB/s, the history check failed with "no replica serves final step", although four replicas did. Its feed client was on
the slow one, whose heartbeats kept extending the timeout.

My first fix makes a replica end its subscriptions while it lags behind the final position. The run failed again, probably because the
replica had caught up by then and was replaying 15M steps through that disk. That fix stays, because a full or blocked disk holds a live
subscriber in the same way; only unit tests show this. The client now also leaves after 10 s without records, and doubles that limit
each time. The run then passed. A healthy replay of over 10 s is started again elsewhere, and so can take up to three times as long.

A replica that delivers slowly still keeps its subscriber: through a link of 20 Mbit/s the check did not end within 100 s.

## Failover and admission in 0.3.0

A fourth cluster of the same shape, with a fresh venue for each run and the builds in turn. "Old" is `60d0d57`.

| Case | Old | `9572dba` |
|---|---|---|
| Kill, until the other host serves, ms | 70, 61, 80, 70 | 17.7, 17.1, 22.0, 25.7 |
| Kill, until the restarted sequencer trades, s | 11.5, 11.9, 16.9, 11.4 | 2.4, 2.5, 2.9, 2.8 |
| Partition, ms | 52, 73, 67 | 50, 60, 55 |
| 100,000/s with 5 ms of delay on three replicas: applied | 80, 72, 54% | 87, 82, 77% |
| BUSY for finality | 11, 7.0, 27% | 3.3, 5.6, 7.0% |
| Late notices | 4.4, 3.8, 6.8% | 3.7, 7.0, 8.2% |
| 1M/s with four spinning processes on each replica: goodput | 0.17M | 0.43, 0.30M; without a window 0.35M |
| Late notices | 29% | 29, 42%; without a window 36% |

What the delay still costs is the tail age: the median is 7.5-7.9 ms, so any stall of 1.5 ms closes admission.

The lean round, in three pairs. The new build always ran first. Each cell lists the three runs.

| Offered | Old | `74ca5bb` |
|---|---|---|
| 10/s: BUSY or refused, of about 100 requests | 21, 27, 27% | 63, 76, 26% |
| Of all requests, rolled back | 10, 24, 18% | 47, 69, 25% |
| 10,000/s: BUSY or refused | 18, 5.9, 11% | 19, 7.6, 9.5% |
| 1M/s: BUSY or refused | 26, 9.5, 27% | 39, 13, 27% |
| BUSY for finality | 1.2, 1.1, 3.6% | 6.1, 0.8, 6.9% |
| Finality p99, ms | 9.7, 9.2, 14.8 | 14.3, 9.5, 18.7 |
| 4.1-6.6M/s: goodput | 1.08, 3.30, 1.49M | 1.48, 2.47, 1.36M |
| A replica's replay, M steps/s, on five machines | 3.3-4.5 | 5.3-7.8 |

These hosts show no gain from the lean round, and `74ca5bb` is worse at 10/s. A later change of the client's cold send path was not measured here.
I do not know why finality was worse in two pairs. Two earlier pairs, with the new admission and the old round, shed 0.1 and 0.9% for finality against 8.5 and 1.5%.

Mistakes: one script started the machines' runs at different times, so that a new cluster met the sequencer of the previous one. Another
let two experiments overlap. Those runs were discarded, and so were runs whose history check did not end in their time slot. With five minutes between them, one host gave 1.0 and 3.3M/s for the same build, at 10 and 6.6M/s offered.

## Failover and admission in 0.4.0

A fifth cluster, with a fresh venue for each run and the builds in turn. [failover.md](failover.md#admitting-before-the-epoch-start-is-final) has the kills, and
[finality-admission.md](finality-admission.md#what-the-shedding-buys) the variants.

| Case | `60d0d57` | `852a6b0` | `3e91358` |
|---|---|---|---|
| 1M/s: BUSY for finality | 0.7, 0.5, 0.0% | 0.6, 0.4, 0.1% | 0.3, 1.4, 0.0% |
| Finality p99, ms; a plain echo had 5.5 just before | 8.6, 8.1, 6.8 | 9.6, 8.9, 8.2 | 8.2, 8.5, 7.3 |
| Late responses | 2,442, 3,107, 1,551 | 2,243, 12,126, 1,882 | 11,380, 4,985, 23,840 |
| 100,000/s: applied | 91, 91, 92% | 87, 86, 90% | 89, 87, 93% |
| With 5 ms of delay on three replicas, ten minutes earlier | | 80, 72, 68% | 84, 77, 90% |
| Its late notices | | 5.3, 21, 14% | 13, 7.0, 9.3% |
| Peak: goodput, M/s | | 4.35, 5.05, 4.11, 3.16 | 4.28, 3.39, 4.38, 3.04 |
| Contended host, 1M/s: goodput (`fd0eee5`) | | 0.43, 0.41, 0.89 | 0.75, 0.83, 0.92 |
| The same at about 6M/s | | 1.58, 3.26, 4.14 | 1.90, 2.12, 4.64 |

The earlier excess of BUSY for finality did not recur. Such shedding comes from the tail age, so from stalls of the machines; the new build had always run first then.

The last build had more late responses, and a lower peak in three of four pairs. I suspected the yielding threads, but turns within one run showed no effect
on late decisions and no consistent one on the peak. The cause is not known; `-XX:-UseTypeSpeculation` was not tested apart.

The p99 stays 2-3 ms above the echo's. Up to 1 ms is the wait for the seal. The echo also runs on an idle host, where the tunnel needs no busy CPU.

## Finality in 0.1.0

`novara bench --config cluster.toml --allow-trading --workload FILE`, with the bounds of 5 µs and 10 ms, a commit trace directory, one sequencer and
`election_timeout_ms = 500`. Rates are per second. Every history was ok.

The next table is `open.toml`: the ranges of three runs on two sequencer hosts. The two generator threads of an 8-CPU host cannot offer its 40M/s.

| Phase | Offered | Goodput | BUSY | Late responses | Maximum | Late notices | Maximum |
|---|---|---|---|---|---|---|---|
| Burst, 2 s | 15.3-19.1M | 3.34-5.92M | 69-80% | 21,339-72,642 | 70-126 µs | 0-0.55% | 9.0-14.7 ms |
| After it, 1 s | 5M | 2.74-4.03M | 19-45% | 2,277-13,920 | 81-103 µs | 0-0.42% | 9.2-13.7 ms |

The round thread limited the rate: `finality` caused 1-2% of the BUSY answers. The tunnel's process has no CPU of its own here, and preempts
the pinned threads.

The next table is `steady.toml` at 3M/s for 5 s. A row without a range is one run.

| Condition | Goodput | BUSY | Late responses | Maximum | Late notices | Maximum |
|---|---|---|---|---|---|---|
| No fault: the run with the fewest late notices of five, and one on the other host | 2.13-2.62M | 13-29% | 5,128-17,115 | 82-148 µs | 0.004-0.43% | 10.2-15.6 ms |
| No fault, sequencer host with 9% steal time | 1.25M | 51% | 41,029 | 1,484 µs | 1,128,747 (15%) | 36.2 ms |
| One disk at 2 MiB/s and 100 operations/s | 2.07M | 30% | 29,854 | 2,008 µs | 85,584 (0.82%) | 32.5 ms |
| Two replicas down | 2.17M | 26% | 23,079 | 113 µs | 204,881 (1.9%) | 20.9 ms |
| Two down, on the host with steal time, worst of three | Under 0.01M | 99.7% | 26,744 | 4,714 µs | 39,584 (94%) | 54.0 ms |
| The sequencer's link capped at 200 Mbit/s, which five copies of about 1.5M steps/s fill | 1.40M | 52% | 36,505 | 345 µs | 134,789 (1.9%) | 14.4 ms |

With two replicas down, a stall of any other delays finality. Where the median finality time nears the bound, admission sheds almost everything.

### Sustained load in 0.1.0

One run of 120 s at 3M/s: 298M final steps, with no election. The recording was analyzed on the
sequencer's host during the run. The sequencer's resident memory stayed at 729 MB.

| Goodput | BUSY | Late responses | Maximum | Late notices | Maximum |
|---|---|---|---|---|---|
| 2.47M | 17% | 369,603 | 1,329 µs | 1,851,879 (0.62%) | 31.4 ms |

## Faults on `644154a`

These results come from `bench` and the
[audit](../docs/audit.md#on-separate-machines). A power loss drops unflushed writes.

| Fault | Result |
|---|---|
| Power loss of one, three or five replicas | History ok, nothing revoked |
| Power loss of every machine | Serves again, with every final step, 8 s after the processes are started |
| Two-way and one-way partitions; a full disk | Audit ok; service resumes without an operator |
| A replica is destroyed and replaced | Synced 1.3 s after it joins, at about 8M steps |

The audit ran five random schedules of 90-100 s, at a trickle and at peaks of up to 12.6M requests/s offered. **Every promise that it checks held.**
The faults overlap, and are drawn from these:

| Target | Faults |
|---|---|
| Machines | Power loss of one, of all replicas or of all seven; pauses; one-way and two-way partitions |
| Sequencers, guards, replicas, clients | Kills and pauses; SIGTERM; a crash inside a callback; clients that return four epochs later |
| Disks | Slow or full on any replica; wiped, rolled back or with a flipped bit on one |

## Figures of 3e91358

These were the manual's figures until the runs of the next section.

| What | Figure |
|---|---|
| Mean flush under load | 0.35-0.5 ms |
| The third of five plain TCP echoes with a flush, 3.5 KB each millisecond | p50 1.6-2.2 ms; p99 3.5-5.5 ms in two runs, and 31-146 ms in five |
| A standby replays the flow, alone on its host | 12-17M steps/s |
| A replica that is far behind replays it | 6.6-15M steps/s on two machines, and 32M/s on a third |
| A replica under peak load, per second of its applier's CPU time | 5.5-7.7M steps |

The figures are of `3e91358`, unless a row names another commit.

### Its failover

The load is 1M/s offered, and the timeouts are the defaults.

| Fault | Until | Time |
|---|---|---|
| The sequencer is killed | A client on the other host has an applied response | Median 16 ms; 12-24 ms in 8 kills |
| The same | That response is final | Median 20 ms; 15-27 ms |
| It is restarted at once, and only its host has clients (`9572dba`) | It has applied 100 requests | Median 2.9 s after the kill; 2.4-3.4 s |
| Its host is cut off, and the other host has a client (`9572dba`) | That standby serves, from the last final step that it saw | 50-60 ms in 3 runs |

A restarted sequencer applies 3-20% of that load in its first half second, and needs several seconds to reach its full rate.

| Stage of a failover of 17 ms | Time |
|---|---|
| The guard sees the exit | 2.1 ms |
| Its report reaches the standby through the replicas: one round trip | 4.8 ms |
| Grants: one round trip and a flush | 3.6 ms |
| Confirmations: one round trip | 2.0 ms |
| Adoption, and the first rounds on cold caches | 3.9 ms |
| The client sees the response | 1.1 ms |

A standby without clients waits ten election timeouts for a silent sequencer, because these machines can stall for 150 ms. The lead
[returns](../docs/protocol/replication.md#which-sequencer-leads) to the host whose clients send. If clients run on both hosts, raise `election_timeout_ms`.

### Its finality

The bounds are 5 µs and 10 ms, with a commit trace directory and `background_cpus = [0, 7]`. Each cell is the range of three runs, or of four at
the peak. Every history was ok. The peak is all that the two generator threads of an 8-CPU host can offer.

| Offered | Goodput | BUSY or refused | Late responses | Maximum | Finality p50 | p99 | Late notices | Maximum |
|---|---|---|---|---|---|---|---|---|
| 100,000/s, 2 s | 87,000-93,000/s | 6.7-13% | 101-928 | 102-242 µs | 2.9-4.0 ms | 7.1-13 ms | 0.07-2.1% | 11-18 ms |
| 1M/s, 4 s | 0.89-0.90M/s | 10-11% | 4,985-23,840 | 161-191 µs | 3.0-3.5 ms | 7.3-8.5 ms | 0.16-0.31% | 14 ms |
| 7.0-7.9M/s, 2 s | 3.0-4.4M/s | 42-60% | 8,452-64,151 | 89-122 µs | 3.3-3.8 ms | 8.0-10 ms | 0.2-1.1% | 12-24 ms |
| 6.1M/s with `bound_us = 20`, one run | 5.4M/s | 9.6% | 1,907 | 76 µs | 4.3 ms | 11 ms | 1.3% | 18 ms |
| 100,000/s, 5 s; 5 ms of delay on three replicas | 71,000-82,000/s | 10-24% | 466-5,161 | 78-343 µs | 7.8-8.3 ms | 13 ms | 7.0-13% | 17-19 ms |

Those runs had the network's interrupts on the CPUs of the round thread and the guard. With the [layout](../docs/configuration.md) that `init` chooses,
and the five replicas on one machine, four runs at 1M/s gave 0.82-0.98M/s, 1.7-12% BUSY or refused, 19-358 late responses and a maximum of 62 µs.

BUSY by [cause](../docs/operations.md#too-many-busy-answers), as a share of the requests that the sequencer received:

| Offered | `overload` | `finality` | `deadline` | `rollback` |
|---|---|---|---|---|
| 100,000/s and then 1M/s | 2.1-2.8% | 0-1.4% | 6.1-8.2% | 0.2-0.3% |
| 7.0-7.9M/s | 24-35% | 0.2-1.0% | 15-24% | 0.5-0.8% |
| 100,000/s with the delay | 2.9-9.9% | 1.6-13% | 8.7-18% | 0.6-1.1% |

The round thread limits the peak. Give the encoder and replication threads CPUs of their own: beside three busy processes on their two CPUs,
93-100% of the notices were late.

## The question for lane format 3 and network trading

One machine cannot answer two questions, because its replicas share a disk and its hosts cannot fail silently. With each replica on its own two cores and disk, up to which rate do the 10 ms hold, also through
a power loss of two replicas? And how soon does a remote firm trade again after the host of its gateway, or of the leader, is lost without closing a connection?

Ten machines ran `7e9e5d26` for eight minutes. [The manual](../docs/separate-machines.md) has the figures.

| Question | Answer |
|---|---|
| Up to which rate do the 10 ms hold? | At none on these hosts. Even at 100,000/s the median took 3.8-8.6 ms, and 1-36% of the notices were late. The two runs with 14% steal time on the leader's machine collapsed above 1M/s. In the two with 3-5%, the median stayed at 4-6 ms from 1M/s to the peak, and goodput rose to 4.0 and 4.7M/s. So two-core replicas were not the limit up to that rate. |
| Through a power loss of two replicas? | The history was ok. The quorum then needs the slowest of three, and the median rose from 6.2 to 7.8 ms. |
| A gateway's host is lost | 58-94 ms, within the aim of 100 ms |
| The leader's host is lost | 59 and 85 ms for one host, and 143 and 162 ms for the other, whose successor's machine also stalled for 25-80 ms many times a second. The aim is missed in two of four. |

What these runs cannot say: the cluster file was written by hand, and did not move the responders off the interrupts' CPUs, which [alone caused](cpu-exchange.md#interrupts) 4-19% BUSY before. No earlier release ran in turn.
The runs with two generator threads had 4-29% refused requests and up to nine times the late responses of the best run with three, for which I have no cause. The leader's host lost power only under the audit's load of up to 0.2M/s,
because lane clients, which alone reach the peak, end with their host.

On these links the remote clients also changed gateways without a fault, hundreds of times under the audit's load, because a heartbeat's answer took over three finality bounds. That cost them 50-90 ms each time, and broke no promise.
