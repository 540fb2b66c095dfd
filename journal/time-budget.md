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
