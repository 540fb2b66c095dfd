# Where the open's time goes

The open offers 80M requests in 2 s. This entry compares that job with the least that the hardware could need, before and after a period of tuning.

## Method

The development machine had up to 29% steal time, and other work on a third of its CPUs. Two questions therefore needed an idle machine: what each thread does during the burst, and whether a
[whole day](whole-day.md) holds. That machine was the full size: 32 virtual CPUs of an AMD EPYC (Zen 5) with 0.1-0.5% steal time, 49 lanes, five flushing replicas on one disk, and 36-40M/s offered.
The replicas were processes, because [separate machines](separate-machines.md) are available only with 8 CPUs, which offer 13M/s.

`scripts/measure-time-budget` reads the kernel's account of each thread at 1 s and at 2 s of the run. With `--perf` it also samples the methods, which tells a spinning thread's work from its polling.
The phases of finality come from a build with time marks in every process, on another idle machine of 32 CPUs. A pair of figures is the median and the 99th percentile.

## The limit

With an arrival rate λ, a deadline C, a fixed time F for a round and s for each step, a round has N = λ(C - F) / (1 + λs) steps, and takes F + Ns ([derivation](lane-format-3.md#where-the-time-goes)).

| Term | The least | How it is counted |
|---|---|---|
| C | 5,000 ns | The bound, with no margin for the guards |
| F | 700 ns | Three dependent transfers between cores, and one clock read: 49 tails in 300 ns, the slots in 250, the compare-and-set in 120, the clock in 30 |
| s | 20 ns | The fastest that any book has run this flow (14 ns, the prototype with warm caches), and its checks and responses (6 ns) |

That gives 96 steps in 2.6 µs, or **36M/s**. So even this ideal round sheds a tenth of the open. The limit of finality is the third of five plain C writers with `fdatasync` on the same disk (386 and 619 µs), and two loopback hops (80 µs).

## Before the tuning: `b5364f78`

| Phase | Measured | The limit | Ratio | What its threads did | Why the last were last |
|---|---|---|---|---|---|
| **The burst** | 8.4M/s (6.8-10.9 in five runs), at which 80M requests would take 9.5 s | 36M/s; 2.2 s | 4.3 | | |
| Lanes, by their BUSY share | Half of the lanes: up to 66-69%. 90%: 86-90%. The last: 92-93%. | 10% | | The 11 generator threads never waited for a CPU. | More work: the busiest lanes exceed their share of a round. |
| First response | 2.2-2.4 and 4.4 µs; maximum 28-78 µs; 3,773-24,975 late | 0.7 µs | 3.3 | The round thread was never idle. It spent 38-39% in the book's passes, 16-20% waiting for tails and slots, 32-35% on checks, responses, the commit, the queue and the clock, and 10% in small methods. | A fault: 29-59% of the late ones were in a freeze of the whole host, in the two runs that were classified. |
| Wait for the seal | 412 and 952 µs | 0 | | The encoder waited for the block's interval. | Waiting for others: a block's first step waits longest. |
| Encode | 341 and 623 µs | Near 0, for small blocks | | The encoder computed for 40% of the time, and polled otherwise. | It took no longer for the slowest steps. |
| Send | 154 and 338 µs | 45 µs | 3.4 | The replication thread encrypted and sent for 20% of the time, and polled otherwise. | Waiting for others: five copies are sent in turn. |
| From the encoder to the vote of the 1st, 3rd and 5th replica | 699, 901 and 1,024 µs; at the 99th percentile 2.8, 3.0 and 3.9 ms | 470 and 700 µs | 1.9 | A flush thread was on disk for 44% of the time, computed for 11%, and waited for a CPU for 2%. A voter computed for 14%. Both otherwise waited for a block. | A slower device: 2.6 of the 4.0 ms of the slowest 3% were the disk, which all five share. |
| **Finality** | 1,756 and 3,814 µs | 470 and 700 µs | 3.7 and 5.4 | | |
| Standbys and appliers, off the critical path | | | | A standby's round thread polled for 53-62% of the time. An applier computed for 11-48%, and **waited for a CPU for 48-85%**. | |

With five replicas, "half" is the third, and "90%" is the last. The long tail between them is 0.1 ms at the median, and it delays no notice.

The table says three things:

1. The round thread is busy, and alone limits the goodput. It needs less to do; no other thread can take a part within 5 µs ([topologies](topologies.md)).
2. Half of the median finality time is waiting for a block to fill and to be encoded. That is coordination, and smaller blocks shorten it.
3. The tails of both bounds are the host's freezes and the shared disk.

## Hard cases before the tuning

These are whole runs of variants of the open, in turn with 0.5.0 on the same machine, with a new seed. The round and the book are those of `b5364f78`. Each figure is one run's goodput in M/s, and every history was right.

| Traffic | `b5364f78` | 0.5.0 | Late responses; in 0.5.0 |
|---|---|---|---|
| 64 lanes and 4,096 firms | 9.9 | 5.4 | 6,585; 2,834 |
| One firm on one lane, which offers 7-7.6M/s | 5.5 | 3.7 | 336; 384 |
| 30% takers | 5.0 | 4.1 | 7,673; 3,177 |
| Nearly all orders at the best prices | 6.5 | 5.5 | 6,116; 2,592 |
| A price that moves by 20,000 ticks a second | 6.1 | 4.4 | 2,162; 4,096 |
| 1,000 resting orders | 9.1 | 8.4 | 1,657; 4,028 |
| `deep_book` | 3.9 | 3.9 | 4,813; 5,404 |
| **1M orders, and targets of any age** (now `old_targets`) | **2.6 and 2.3** | 4.3 and 4.2 | 8,381 and 7,345; 10,635 and 12,544 |
| **`unfillable_fok`**, at 5M/s | **1.3** | 2.2 | 8,430; 581 |
| **`sweep`**, its two phases at 5M/s | **3.4 and 3.7** | 3.8 and 4.0 | 174 and 988; 559 and 3,231 |

The generational book bets that most orders die young. Where they do not, each order is written twice, and the maintenance after the commit took a third of the round thread's samples. No shipped workload had shown that, and the
rig had shown 1.5 times 0.5.0 for 10M orders, where the whole run gave 1.0.

## After the tuning: `879222dc`

No Zen 5 machine was available again. These figures are from 32 CPUs of Zen 3, so they do not compare with the first table; the limit is still the one that was counted for Zen 5. The rates and latencies are of the
[five pairs](#the-open-of-879222dc-beside-050) with 0.5.0. The stages and shares are of the one run with under 1% steal time, among eight on another machine. The other seven had 6-28%.

| Phase | Measured | The limit | Ratio | What its threads did |
|---|---|---|---|---|
| The burst | 7.1M/s (5.0-8.7), or 11.3 s for 80M requests; 0.5.0 had 6.2M/s (3.1-8.9) | 36M/s | 5.1 | The round thread never waited for a CPU. |
| First response | A median of 1.8-2.0 µs; maximum 64-782 µs; 656-8,675 late | 0.7 µs | 2.7 | |
| A block's seal, encoding and quorum, on average | 1.01, 0.17 and 1.26 ms | 0.47 ms in all | | A flush took 0.63 ms. Voters slept for 73% of the time, and flush threads for 78%. |
| Finality, 99th percentile | 2.9, 5.2 and 6.1 ms; with 5-6% steal time 19 and 20 ms | 0.7 ms | 7.4 | |
| Appliers | | | | They ran for 59% of the time, and waited for a CPU for 40%. |

In the runs with 8% and 11% steal time, a quorum took 4-6 ms on average, and goodput was 3.2-3.9M/s. From 20% on, it was about 0.1M/s or less, as admission sheds what cannot become final in 10 ms.
Old targets now give 4.2M/s, against 4.9M/s for 0.5.0.

Three pairs with the first working version, `3bd75c6`, met such a host. It gave 2.6, 0.005 and 0.004M/s, with 51,751-96,439 late responses, against 4.5, 8.8 and 6.6M/s and 913-2,706 for `c8a3a3df`. That ratio is partly the host's.

### The open of `879222dc` beside 0.5.0

These are the bursts of `open.toml`, 40M/s for 2 s, in five alternating pairs. The steal time of this commit's runs was 6.2, 1.0, 4.6, 0.3 and 1.0%. Release 0.5.0 does not report it, and its third run met a busy host too.
The host's [stops of its CPUs](bugs/responses-of-milliseconds.md) make the responses late.

| Pair | Version | Goodput | BUSY | Late | Of them `late_other` | Maximum | Finality p99 | Late notices |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 6.34M/s | 84.1% | 638 | 228 | 61 µs | 8.7 ms | 78,147 |
| | This one | 5.00M/s | 86.4% | 2,120 | 1,573 | 209 µs | 20.4 ms | 919,514 |
| 2 | 0.5.0 | 5.94M/s | 85.1% | 1,277 | 692 | 50 µs | 8.6 ms | 49,469 |
| | This one | 7.90M/s | 80.3% | 656 | 431 | 123 µs | 6.1 ms | 584 |
| 3 | 0.5.0 | 3.07M/s | 90.5% | 4,725 | 3,446 | 842 µs | 21.8 ms | 1,455,121 |
| | This one | 5.78M/s | 84.9% | 5,354 | 3,214 | 782 µs | 19.2 ms | 516,949 |
| 4 | 0.5.0 | 6.15M/s | 84.6% | 2,865 | 2,136 | 155 µs | 8.2 ms | 35,931 |
| | This one | 8.70M/s | 78.3% | 8,675 | 7,421 | 64 µs | 2.9 ms | 669 |
| 5 | 0.5.0 | 8.87M/s | 77.8% | 1,059 | 890 | 45 µs | 5.1 ms | 0 |
| | This one | 7.10M/s | 82.2% | 788 | 605 | 126 µs | 5.2 ms | 1,329 |

Outside the burst, the slowest responses of pair 4 took 4.7 and 2.1 ms, for an unknown reason. Lanes that offered under 300,000 requests/s got 65-76% BUSY. With over 10% steal time, goodput can fall below 1M/s.

## What stands in the way

The aim of twice the limit is missed, and the tuning gained a few percent in the open.

| Obstacle | The measurement that shows it |
|---|---|
| The book needs about 200 instructions for a step, and its profile is flat. That is at least 45 ns where the limit assumes 14. | [The book's tuning](book-tuning.md#where-the-time-went): ten instructions less gain 3%. |
| Each further step costs 83 ns in the round, which caps any bound at 12M/s on the Intel host. | [The round on Intel](round-on-intel.md): the best of 30 variants gained 2%. |
| A round's fixed part is over twice the 700 ns of the limit, because its cache lines come from other dies. | [The round outside the book](round-instructions.md#what-is-left) |
| A virtual CPU mostly shares its core, which costs up to half of the rate. | [Which CPU runs the round](cpu-exchange.md) |
| One disk serves all five replicas, so a quorum hides none of its stalls. Smaller blocks lowered the median of finality, but not its 99th percentile. | [What finality waits for](finality-tail.md) |

The last three need other hardware: whole cores on one die, and a disk for each replica. The first two need a book and a round with fewer features in each step.

## The round on its worst flows: `f3b245cf`

These figures are of `scripts/compare-rounds DIRECTORY,timeline=true` on 20 virtual CPUs of a Zen 5, without replication. The rig is the engine's clock, so the stages are the intervals between the clock reads that a round has anyway.
On this host k independent misses take about 220 + 7k ns. Each cell is the mean, and then p50, p90 and p99, in ns, of the rounds that won. The host has two states, probably with and without a busy second hardware thread on the round's core, so the open is given in both.

| Flow and offered rate | Applied; BUSY | Steps | Tails and slots | Copy, book, responses | Compare-and-set | Commit to next sweep | Cutoff's age at the commit |
|---|---|---|---|---|---|---|---|
| `open`, 40M/s, fast state | 11.0M/s | 43 | 993: 962, 1,272, 1,603 | 1,616: 1,642, 2,063, 2,353 | 98 | 1,076: 681, 2,284, 2,854 | 3,871 |
| `open`, 40M/s, slow state | 7.1M/s | 30 | 1,144: 1,061, 1,633, 2,353 | 1,510: 1,542, 2,073, 2,474 | 149 | 1,182: 671, 2,894, 4,858 | 3,686 |
| `deep_book`, 40M/s | 2.1M/s | 12 | 1,186: 1,131, 1,632, 2,173 | 1,548: 1,532, 2,163, 2,724 | 161 | 2,097: 541, 7,701, 11,927 | 3,565 |
| `open`, 2M/s, fast state | 2.4% | 2.6 | 520: 481, 681, 971 | 252: 190, 471, 871 | 66 | 339: 291, 441, 1,221 | 2,422 |
| `open`, 2M/s, slow state | 14.5% | 2.9 | 578: 511, 812, 1,272 | 347: 231, 731, 1,352 | 79 | 440: 330, 601, 2,334 | 2,625 |
| `deep_book`, 2M/s | 42% | 3.1 | 653: 610, 941, 1,382 | 670: 600, 1,312, 1,903 | 82 | 698: 341, 881, 6,670 | 3,008 |
| The limit at 2M/s | 0 | | 460: two rounds of misses | 230 + 20 for each step | 20 | 0 | |

The dependent rounds of misses are counted from the code, and agree with the profile's waits:

| Part of a round | `open` | `deep_book` |
|---|---|---|
| The tails, and then the slots | 2 | 2 |
| The targets' buckets | 1, in most rounds | 1, and its page walk |
| A taker's makers, or a new order's leaf | Under 1 | 2 to 4 for each taker |
| The notification and the step queue, which are stores | 1 | 1 |
| Maintenance, after every second to fifth round | 2 | 2, then a walk of the trie for each survivor, and the splits |
| **In all** | **4 without maintenance, and 6 with it** | **4 to 8 without, and 10 or more with it** |

Each BUSY request is assigned to the duty cycle that shed it, in percent of all requests:

| Flow and offered rate | No sweep for over 8 µs | A lost round, and the time after it | The planned cutoff | A long pause after a round | Idle work | A full round | Not yet visible |
|---|---|---|---|---|---|---|---|
| `open`, 2M/s, fast state | 0.8 | 0.4 | 0.1 | 0.5 | 0.4 | 0.3 | 0.1 |
| `open`, 2M/s, slow state | 2.6 | 4.3 | 3.6 | 1.7 | 0.9 | 1.0 | 0.4 |
| `open`, 5M/s, fast state | 0.6 | 0.2 | 0.2 | 0.2 | 0 | 0.4 | 0.1 |
| `open`, 5M/s, slow state | 1.9 | 3.8 | 12.9 | 3.0 | 0 | 2.8 | 0.9 |
| `old_targets`, 2M/s | 6.3 | 4.2 | 3.5 | 3.0 | 3.2 | 0.8 | 0.6 |
| `deep_book`, 2M/s | 12.1 | 6.9 | 10.0 | 6.7 | 3.0 | 2.4 | 1.2 |

The thread is never short of time at 2M/s. A request is lost when a round, the time after it and the next round together exceed about 4.4 µs. On the deep book the largest part is the maintenance, whose lumps take 7-12 µs:
it causes the first, the fourth and the fifth column, and raises the mean from which the planner sheds in advance. The next largest is the planned cutoff, which sheds while the mean round still commits 1.2-1.8 µs before a guard would answer.

## After the work on those flows: `aaded7d1`

The method is the same. The book and the round of `f3b245cf` took turns with these in one run for each flow, on the otherwise idle Zen 5. The rig has no exchange of CPUs, which [whole runs](../docs/performance.md#hard-flows) have. Those gained less than the rig on `deep_old_targets`, and [lost in the open](bugs/open-is-slower-than-in-0-6-0.md).

| Flow and offered rate | Build | Applied; BUSY | Steps | Tails and slots | Copy, book, responses | Commit to next sweep | Lost rounds |
|---|---|---|---|---|---|---|---|
| `open`, 40M/s | Before | 8.7M/s | 35 | 1,054: 991, 1,482, 2,163 | 1,463: 1,472, 1,993, 2,453 | 1,143: 661, 2,694, 4,747 | 2.8% |
| | After | 9.2M/s | 37 | 1,008: 951, 1,402, 2,063 | 1,518: 1,542, 2,033, 2,443 | 1,171: 651, 2,814, 4,838 | 2.7% |
| `open`, 2M/s | Before | 4.9% | 2.7 | 526: 481, 681, 1,031 | 284: 200, 551, 1,102 | 370: 301, 500, 1,673 | 0.3% |
| | After | 3.9% | 2.8 | 538: 491, 701, 1,022 | 283: 201, 541, 1,001 | 430: 291, 862, 1,943 | 0.3% |
| `deep_book`, 40M/s | Before | 4.3M/s | 23 | 1,001: 971, 1,342, 1,803 | 1,596: 1,582, 2,183, 2,724 | 2,389: 661, 6,309, 10,786 | 3.5% |
| | After | 4.3M/s | 25 | 1,044: 1,012, 1,402, 1,862 | 1,622: 1,633, 2,203, 2,644 | 2,473: 761, 6,180, 10,316 | 3.1% |
| `deep_book`, 2M/s | Before | 27% | 3.2 | 590: 551, 791, 1,132 | 543: 470, 1,061, 1,672 | 574: 311, 661, 5,708 | 1.1% |
| | After | 26% | 3.5 | 629: 581, 852, 1,222 | 566: 511, 1,062, 1,602 | 792: 341, 2,293, 5,709 | 0.9% |

By the code, a round of `deep_book` now has four dependent rounds of misses whether or not it has a taker, and six with maintenance. A survivor's walk of the trie is part of those two. In this run that gained nothing:
the flow's makers are mostly young, and its 16,000 levels mostly cached. `deep_old_targets` gained 1.1-1.5 times in the same rig, and `wide_drift` 1.2-1.5 times ([each change](maker-prefetch.md)).

### What stands in the way of twice the goodput, and of 5% BUSY

| Obstacle | The measurement that shows it |
|---|---|
| A round of a deep book waits about 2.3 µs for its tails, slots, buckets and commit, and keeps a margin of 0.9 µs, whatever the book does. | With [no work at all for far orders](pipelined-maintenance.md#designs-that-were-only-bounded), `old_targets` gained only 1.3 times. |
| Java cannot prefetch without blocking, and a line of a 1 GiB book takes 25 ns even when 64 overlap. | The maintenance's loads alone take 93 of 420 ns a step with 10M orders. In C, a prefetch instruction hid two thirds of such a wait. |
| On a shared core, 2M/s is about the capacity of a book of 10M orders. | Its whole runs apply 2-3M/s at 40M/s offered. Smaller slices of maintenance [only moved the BUSY](pipelined-maintenance.md#wrong-guesses) to another cause. |
| The open's round has no slack that a planner can use. | [About 35 variants](busy-below-capacity.md) were within the noise or worse. |
