# Limiting the appliers' lag

## Problem

Binds, FIX reports, queries and snapshots wait for a replica's applier, and nothing bounded its lag. After 6 s of the open, FIX orders waited 6 s, and `controls` timed out.

All figures are single runs on 20 virtual CPUs (AMD EPYC) of a shared host, at 40M requests/s offered. The five replicas share five CPUs. Their voter and flush threads take 37-58% of those,
so an applier gets about a third of a CPU, and needs about 70-80 ns a step. Two gateways serve one FIX firm and one remote firm.

## Options

| Design | Lanes applied | Lag | FIX p50, p99 | Rebind | `controls` |
|---|---|---|---|---|---|
| No limit, 6 s, under `perf` | 11-16M/s | 140-155M steps, some seconds later | 3.0 s, 5.9 s | Over 4 s | Timeout |
| A feed without a book, 8 s | 15-20M/s | 75-100M steps for that feed, 120-135M for the books | Not served | Not served | Timeout |
| Admission follows the appliers (kept), 14 s | 4-6M/s | Mostly under 0.1M steps, at most 0.9M | 19 ms, 85 ms | 73 ms after a handover | 0.8 s |

**A feed without a book** was built as far as a thread on each replica that decodes the final blocks and records the network lanes' steps. The commit "Prototype a feed that finds the network firms' steps without a book" has it.
It cost the open nothing, but it got 12-17% of a CPU and fell behind almost like the books. Its records also lack results and fills. Those exist only in a book, so the leader would have to put them into the blocks,
which changes the round, the log format and each gateway's recovery. Queries and snapshots would still wait without a bound.

**Admission that follows the appliers** bounds all of these waits with three fields in a vote. Its price is BUSY: with a gateway, the open is as fast as the appliers. That is a factor of three on these shared CPUs.
An applier on a core of its own took [43-60 ns a step](applier-and-feed-cost.md), which would allow 17-23M/s, but that was not measured in an open.

## Which appliers, and how far

| Rule | Result |
|---|---|
| 209,715 steps for the median and for a gateway's replica, and no limit below that | FIX p50 242 ms and p99 1.0 s, with cold replicas. Each unlimited interval overshot, and a FIX order waits for the applier up to three times. |
| One bound of work for a gateway's replica, 30 for the median, and pacing until the credit is unused | p50 37 ms, but p99 1.2 s. Two other replicas were 2-4M steps behind, and a gateway had probably changed to one. |
| Four bounds for each other replica (kept) | p50 19 ms and p99 85 ms, at no lower rate |

Without a gateway, no running client waits for an applier. `bench --workload workloads/open.toml` has none. On 20 CPUs, its five generator threads offered only 7-15M/s, so the runs differ mostly in that.

| The median applier's limit | Offered in the burst | On time | BUSY at 5M/s afterwards |
|---|---|---|---|
| None | 6.6M/s | 4.1M/s | 41% |
| 2 s of its work, and at least 8.4M steps | 14.6M/s | 7.2M/s | 76% |
| 84M steps (kept) | 7.2M/s | 3.5M/s | 22% |

The second rule made normal trading pay for the open. The third cannot act within one open of 80M requests. It leaves [a restart in a long overload](bugs/restart-in-overload-gets-old-snapshots.md) slow.

## With a deep book

One run had 15.4M resting orders, 20 s at 40M requests/s offered, and two gateways that were still warming up. The host was so loaded that `novara --version` took 3.3 s.

| Measure | Result | Target |
|---|---|---|
| Lanes applied | 0.5-3.6M/s | |
| A remote firm is bound again after a handover, and after its gateway's exit | 273 ms, 64 ms | 200 ms |
| A FIX firm's final report, p50 and p99 | 120 ms, 4.3 s | 50 ms at p99 |
| `controls`, `orders` and `halt`, with the start of their JVM | 3.6 s, 2.0 s, 3.0 s | 1 s |

The cause of the FIX tail was not found. The gateways' feeds changed their replica up to once a second.

## What the applier spends

In a profile under load, decoding took about a fifth of the applier, the records and their removed prices a sixth, and the book most of the rest. No part was wasted.
In a cluster's first minute, C2 took as much of the replicas' CPUs as the appliers, although it has nice 10.

## An applier on its own machine

**The question:** does an applier with two CPUs of its own keep up with the open, also with 10M resting orders and during snapshots? On one machine, five replicas share a few CPUs with each other and their disk.
The smallest cluster that answers it has five replicas with two CPUs each, and one sequencer host with eight.

**The answer is no.** These are single runs of `aaded7d1` on AMD EPYC virtual machines, with `bench --config` for 20 s at the most that the sequencer host's generators could offer. There was no gateway, so nothing paced the load, and
`snapshot_interval_steps` was 40M. Both histories were ok. Each range is over the five replicas, whose counters and threads were sampled every 0.2 s.

| Flow | Applied | The applier's CPU time for a step | Its fastest 0.2 s | Median lag, steps | Greatest lag |
|---|---|---|---|---|---|
| `open.toml` | 3.6M/s | 125-152 ns | 6.8-8.8M/s | 6,000-25,000 | 0.9-1.9M |
| `deep_book.toml`, 10M orders | 1.7M/s | 273-381 ns | 3.7-7.4M/s | 6,000-2.0M | 1.6-9.8M |

The CPU time includes that of about 5% of a CPU for an idle applier, and the deep flow's includes its preload. So these appliers keep up with 3.6M/s, but have nothing to spare at the open's 8M/s, and a deep book puts them seconds behind.
The estimate of 17-23M/s above was wrong for such machines, where the network's tunnel, the voter, the flush and the compiler share the applier's two CPUs. Pacing is therefore needed on separate machines too.
The sequencer host could not offer 8M/s beside its round, so that rate itself was not run.
