# Admission on the finality deadline

## Problem

The quorum's capacity is unknown: a link, a disk or a busy host may set it. Requests beyond it must get BUSY before
they can be late, and no queue may build up in a socket.

## Method

Every version limits the unfinalized steps to a window, and closes while the oldest unfinalized block is older than 8 ms.
One block per round trip is a probe. `QuorumModel` runs the production class on virtual time against one queue with a
delay and an exponential jitter. The figures are on-time steps per second over 10 s, after 2 s, at 40M/s offered unless
stated. "Idle" is the share of 250 µs intervals in which nothing was admitted.

| Version | 15M/s, 2 ms | The same, jitter 0.5 ms | 1M/s, 2 ms | 15M/s, 7 ms | 5M/s offered, 100M/s, 4 ms, jitter 2 ms |
|---|---|---|---|---|---|
| 1. Target = least latency + 40% of the rest | 15.0M, max 8.0 ms, 22% idle | 15.0M, 0.004% late | 1.0M, 80% idle | 0.00M | 0.04M |
| 2. Base latency from light probes; two slow probes before a decrease | 15.0M, max 5.3 ms, 22% idle | 14.8M, 0 late | 1.0M, 82% idle | 0.01M | 3.3M |
| 3. No credit accrues while the window is full; a used window grows | 15.0M, 3% idle | 14.9M, 0.008% late | 1.0M, 3% idle | 0.03M | 3.7M |
| 4. A late probe decreases at once; "light" is relative to the latency | 15.0M | 15.0M, 0.048% late | 1.0M | 8.1M | 2.2M |
| 5. Target = the greater of 4 ms and 1.3 x base | 15.0M, max 5.3 ms, 3% idle | 14.7M, 0 late | 1.0M, max 5.3 ms | 9.9M | 1.8M |

## What went wrong

- **Version 1 collapsed on a real, overloaded host.** It applied 0.6M of 5M requests a second, and the median finality was
  still 5.5 ms. The least latency was 0.6 ms, so each probe looked like a queue, and the window fell to its minimum without
  lowering the latency. The last column reproduces that.
- **A token bucket alone did not pace.** It filled while the window was closed, so each vote released a burst.
- **Waiting for two slow probes failed when the capacity fell tenfold** (version 3: 85% late for 300 ms and more). The tail-age rule
  drained the queue after each slow probe, so slow and fast probes alternated. Now 31% are late in the first 100 ms, and
  none after that.
- **One stall emptied the window.** A decrease is now at most to a quarter. The 50 ms after a 500 ms stall rose from 3.9M/s to
  11.9M/s.
- **A collapsed window did not recover without traffic**, because the flag "the window was used" was cleared only by the next probe.

## What remained in version 5

The first window is a guess: 35,000 steps. Against 1M/s, 35% of the first 100 ms are late, by up to 25 ms. A smaller one
would shed the start of every opening burst on fast hardware, where this one admits 39.1M of 40M/s in the first 100 ms.

Frequent stalls collapse the window although shedding does not lower the late share. With a stall of 5-15 ms every 100 ms,
5.9M of 8M/s are on time and 6% are late; every 30 ms, 0.23M/s and 21%. Replicas on starved virtual machines showed the same.
I tried not to decrease the window on a light probe. That gave 6.1M and 0.64M/s, but after a tenfold fall of the capacity
37-63% of the steps were late for 300 ms. The bound outranks goodput, so it was not kept.

## Version 6: stalls leave the window alone (kept)

On a contended host version 5 gave 0.05-1.0M/s for whole seconds. The wrong idea was to judge the capacity by one probe. Now every
block is a sample, the window follows the highest delivery rate, and it shrinks only after 30 ms in which most steps were slow. A
stall counts as at most 10 ms of those. After a fall of the capacity no sample is fast, so the same rule still finds it.

The model now seals a block each millisecond. Each cell has on-time steps in millions a second, and the late share.

| Offered, capacity, delay, mean jitter | Version 5 | Version 6 | No window |
|---|---|---|---|
| 40, 15, 2 ms, 0.5 ms | 14.3, 0.055% | 14.6, 0.018% | |
| 40, 15, 3.5 ms, 0.1 ms | 9.6, 0 | 14.9, 0 | |
| 40, 15, 5 ms, 0.1 ms | 11.6, 0 | 14.8, 0.014% | |
| 40, 15, 7 ms, 0.1 ms | 3.6, 0 | 9.5, 0 | |
| 5, 100, 4 ms, 2 ms | 2.4, 8.6% | 4.1, 8.8% | |
| 5, 100, 4 ms, 4 ms | 0.03, 30% | 2.3, 29% | |
| 5, 100, 7 ms, 2 ms | 0.01, 36% | 0.00, 37% | |
| 8 offered; a stall of 5-15 ms every 30 ms | 4.8, 15% | 5.5, 14% | 5.8, 15% |
| 8 offered; random stalls of 8 ms, 20 ms apart | 5.8, 7.3% | 6.3, 8.7% | 6.4, 9.0% |
| 8 offered; random stalls of 15 ms, 10 ms apart | 2.1, 20% | 3.4, 25% | 3.5, 28% |
| The first 100 ms after a fall from 15 to 1.5 | 1.1, 46% | 1.4, 35% | |
| The first 100 ms against a capacity of 1 | 0.59, 36% | 0.23, 74% | |

The cost: a wrong first window now lasts two periods. And where stalls are frequent the late share stays about the same, so the
late count grows with the goodput.

| Tried | Result | Change |
|---|---|---|
| Credit accrues while the tail age closes admission | At 7 ms of delay, 53% late | It does not accrue. |
| The rate's interval starts at the last vote | With 1 ms blocks, 0.09M/s at 5 ms of delay | Only the time by which votes were overdue is added. |
| One probe sets the base latency | 0.56% late with a jitter of 0.5 ms | The lower of the last two probes |
| A probe only after a decrease | At 3.5 ms of delay the window neither grew nor shrank: 6.8M/s | A probe every sixth period too |
| Close at a tail age of 1.25 targets, not 8 ms | Stalls of 8 ms: 6.08M, 7.4%. Stalls of 5 ms: 6.33M, 6.1%, against 6.77M, 6.8%. | Not kept. The late steps of a stall are those admitted before it can be seen. |
| Least targets of 4, 5 and 6.5 ms on six machines, in turns of 268 ms | 3.5, 3.7 and 3.4M/s; 3.8, 2.2 and 3.5% late | No trend, so 4 ms stays. |

Local runs of `open.toml` during other builds gave 2.9-5.3M/s with 1.1-1.2% late notices in three runs of version 5, and
2.7-8.3M/s with 0.9-21% in four runs of version 6 or its draft. The load differed too much between them to compare. [separate-machines.md](separate-machines.md#our-own-causes-of-late-notices) has the real comparison.

## Version 7: a decrease must prove itself (kept)

With 5 ms of delay on three replicas, version 6 shed 7-27% of 100,000 requests/s, and its window fell to about 800 steps. The latency
did not come from the load, so the late share stayed the same. A queue and a stall look alike to the sender, since a disk's group commit
also releases many blocks at once. So the decrease became an experiment, which is undone unless the latency falls.

The model seals a block each millisecond, and counts a step's wait for its seal. Each cell has on-time steps in millions a second, and the late
share, over 30 s. Stalls have exponential lengths and distances. "No window" keeps only the tail age.

| Offered, capacity, delay, mean jitter, stalls | Version 6 | Version 7 | No window, 8 ms | No window, 9 ms |
|---|---|---|---|---|
| 0.1, 30, 7 ms, 0.7 ms, 3 ms every 100 | 0.070, 5.9% | 0.088, 6.0% | 0.078, 5.8% | 0.088, 6.2% |
| 1, 30, 2 ms, 1.5 ms, 5 ms every 15 | 0.73, 11% | 0.77, 11% | 0.76, 11% | 0.79, 11% |
| 1, 30, 3 ms, 2 ms, 6 ms every 8 | 0.33, 33% | 0.43, 35% | 0.40, 34% | 0.43, 36% |
| 8, 40, 3 ms, 2 ms, 6 ms every 8 | 2.29, 35% | 3.07, 38% | 2.94, 37% | 3.22, 38% |
| 5, 100, 4 ms, 4 ms | 0.001, 54% | 0.94, 62% | 0.89, 60% | 0.95, 62% |
| 40, 15, 2 ms, 0.5 ms | 14.6, 0.06% | 14.7, 0.26% | 3.7, 73% | 3.3, 76% |
| 40, 15, 2 ms, 0.7 ms, 3 ms every 100 | 13.4, 2.9% | 13.5, 4.0% | 3.4, 74% | 3.1, 77% |
| 40, 15, 7 ms, 0.1 ms | 9.5, 0 | 11.8, 0.04% | 0.6, 94% | 0.5, 95% |
| 1.7, 1.5, 2 ms, 0.5 ms | 1.47, 0.02% | 1.43, 1.6% | 1.43, 2.9% | 1.26, 15% |
| 1, 30, 14 ms, 0.5 ms | 99.9% shed | 99.9% shed | 64% shed | 62% shed |

The cost is in the last rows: where the quorum is really full, a stall can undo a right decrease, and more steps are late.

| Tried | Result | Change |
|---|---|---|
| Decrease only if a quarter of the steps met the limit or were late | An overload of 13% was never treated: 13% late | Every slow period may decrease, with back-off after an undo. |
| The one probe after a decrease decides about the undo | A lucky probe kept the decrease, and at 4 ms of jitter the window still collapsed: 0.005M/s | The mean of the period after the probe decides. |
| Any block with unused credit widens the window to the tail age | After each drain an overload of 13% looked like spare capacity: 5.6% late | Not after a saturated period. |
| Always undo | At 14 ms of delay, 37% of the requests were admitted, all late | No undo while no step is on time. |

Of the gain at 7 ms of delay, the undo alone gives 0.070 to 0.078, and the tail age of 9 ms the rest. Closing at 8 ms shed steps that
were as often on time as the others. [separate-machines.md](separate-machines.md#failover-and-admission-in-030) has the runs on real machines.

## What the shedding buys

Whole runs differ too much, so variants changed every 268 or 537 ms within a run, and the sequencer counted each variant's steps from the seal to the third vote. They
shared one window. "Contended" is an 8-CPU host whose five replicas share two CPUs.

Counters of the gate showed that the tail age, not the window, does nearly all the shedding: on separate machines at 1M/s the window's share was 0. With
both rules off, the late share by the tail age at admission was:

| Case | 2 ms | 5 ms | 7 ms | 9 ms | 11 ms |
|---|---|---|---|---|---|
| Separate machines, 1M/s | 1% | 6% | 10% | 38% | 12% |
| 5 ms of delay on three replicas | 0% | 6% | 15% | 21% | 39% |
| Contended, 1M/s | 2% | 18% | 36% | 47% | 58% |

So shedding at 9 ms does lower the late share. Without it the contended host had 30-40% late.

| Tried | Result | Kept |
|---|---|---|
| No window, contended, 11 pairs | The window gave 0.90-1.07 times the on-time steps, with a median of 1.00. | No: it gains nothing here, and a full link needs the window. |
| Decrease only if 90% of the steps are slow | 0.97, 1.00 and 1.05 times the on-time steps | No |
| Close at the mean latency plus 7 ms, one rule instead of two | With the delay, 90% applied against 86-89%. Contended, 7.9, 22 and 24% late against 6.5, 13 and 21%. | No |
| Close at the least latency plus 4.5 ms, and not before 9 ms | With the delay, 91% applied against 89%, and 1.4% late against 1.8%. Contended, 8.9, 11 and 20% late. | Yes |
| A seal every 500 µs | A mean of 2.9 ms against 3.0 ms, but 80% applied against 85% | No |
| The encoder and replication threads yield when idle | On separate machines, steps over 5 ms fell from 5.7, 8.0 and 11% to 2.6, 5.2 and 8.5%. Contended at the peak, 8, 17, 23 and 173% more on-time steps. Late responses did not change, and the peak on separate machines changed by -8 and +2%. | Yes |
| No applier on the replicas | p99 6.2-6.3 ms against 6.6-7.5 ms | No |

The replication thread had waited for its own CPU for a tenth of the time: its writes wake the tunnel's process there.

Beside busy processes on those two threads' CPUs, yielding seemed to cut the late share from 34-43% to 2-4%. Whole runs disproved that: clients saw 93-100%
late with either build. The steps probably wait for the starved encoder, before the seal, and admission does not measure that time.
