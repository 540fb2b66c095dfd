# The round on an Intel CPU

## Problem

All [earlier tuning](round-instructions.md) was on AMD CPUs, and left the round at 1.0-1.3 times release 0.5.0, where the target is 2. With a bound of 20 µs the target is 3.
The question was whether another CPU shows a large cost that AMD hides, and how much of the bound a round leaves unused.

**The targets are still missed. The best of about 30 variants gained 2% on Intel, and nothing on Zen 3.**

## Method

*Intel* is a 32-vCPU Emerald Rapids virtual machine with AVX-512, on which builds ran. *Zen 3* is an idle one with AVX2. The figures are of the rig of `scripts/compare-rounds` at 40M/s offered, without replication.
One engine changed its variant every 1-4 ms, in shuffled cycles, with a planner for each variant. The standard error of a variant is 0.2-0.5% at 5 µs, and up to 0.7% at 20 µs.
The same build applied 4.3 to 8.5M/s on Intel within half an hour, so only ratios within a run mean anything.

| On Intel, from a C program | Nanoseconds |
|---|---|
| A load of a line that another core has written | 190-210 |
| 16 such loads at once; 49 | 250-290; 570-630 |
| A store to a line that another core has read, and a compare-and-set after it | 260-280 |
| A compare-and-set on the core's own line | 9 |
| `clock_gettime` | 48 |

Beyond 16 misses each further line takes 11 ns, which fits the core's 16 fill buffers. If the writer runs `cldemote`, 49 loads take 240-270 ns. Java cannot emit that instruction, and machine code is not permitted.

## Where the time goes

A round of `b5364f78` applied 26 steps in 3.8 µs, and 3.1% of the rounds were lost. These are `perf` samples, in ns:

| Tails | Count, select | Slots | Check, copy | The book's batch | Responses | Compare-and-set, notify | Queue | Maintenance | Clock | Rest |
|---|---|---|---|---|---|---|---|---|---|---|
| 320 | 270 | 330 | 270 | 1,150 | 160 | 290 | 210 | 380 | 220 | 200 |

The loops are bound by instructions: the copy runs 58 in 8-9 ns. A saving of 100 ns is worth about 4% before the commit, and 2.7% after it.

| The cutoff's age | Mean | 10th to 90th percentile |
|---|---|---|
| At the sweep | 840 ns | 580-1,080 ns |
| At the commit | 3,690 ns | 2,900-4,310 ns |

A guard tries at 4,500 ns, and its cache miss lets the sequencer win until about 4,700 ns. So a round leaves a fifth of its time unused. There are two reasons:

- 54% of the rounds had time for more requests than were open. The count of open requests varies from 21 to 55, and a longer window takes its time from every round.
- The time from the slots to the commit has a standard deviation of 400 ns around its prediction. A regression gave 830 ns, plus 24 ns for each step, plus 316 ns for each IOC or market order. With that last term the deviation is 290 ns.

## The cost of a taker

The planner now learns how many steps a taker costs, and the copy loop stops when the weighted count fills the capacity. It learned 8-9 on Intel and 7 on Zen 3.
A constant would also apply to orders that do not cross, and would shed a burst of them for nothing. The last request may exceed the capacity, because otherwise takers would get BUSY more often than other requests.

| Variant | Intel, 5 µs | Zen 3, 5 µs | Intel, 20 µs | Zen 3, 20 µs |
|---|---|---|---|---|
| **A learned cost**, one figure for each run | +2.9, +1.7, +1.6, +2.3% | -0.6, -0.3% | -2.1, -1.5% | -2.9% |
| Lost rounds without it, and with it | 3.2%, 2.8% | 2.9%, 2.3% | 3.1%, 3.1% | 2.5%, 2.4% |
| A constant cost of 4; of 6 | +2.2%; +2.6% | | | |
| A branch for each taker, instead of a sum; an exit from the loop | +0.4%; +0.4% | | -3.4%; -2.1% | |

The margin against lost rounds fell from about 280 to 130 ns. But the loop has seven more instructions for each step, which take all of the gain on Zen 3, and more than it at 20 µs.
It is kept because 5 µs is the main case, and because it loses fewer rounds: 3.2% instead of 4.2% with wide prices on Zen 3.

Separate builds took turns too, `7f00588c` and `c7d35f8b`. Three copies of each gave 5.69, 5.95 and 5.86M/s against 5.78, 6.10 and 6.03M/s on Intel. Six pairs on Zen 3 had a mean ratio of 0.985.

These whole runs are of `5029e4fd` on 20 Intel CPUs, where the generators offered only 20-28M/s. Every run had `history_ok`. The steal time was 0.4-4.5%, and decides more than the change does, so they show no gain.

| Workload | With the taker's cost | With that cost fixed at 0 |
|---|---|---|
| `open`: goodput in M/s | 4.93, 7.42, 5.44 | 5.19, 3.85, 5.17 |
| BUSY; refused | 75, 69, 78%; 0.8-0.9% | 80, 81, 76%; 0.9-1.3% |
| Late responses | 16,996, 5,334, 8,889 | 22,735, 30,393, 10,797 |
| Maximum in µs | 25, 17, 147 | 1,073, 27, 1,021 |
| `race`: BUSY | 60, 46% | 47, 48% |

The first `race` pair had seven times the steal time on the left. Two pairs do not exclude a loss there.

In the rig, in turns on a contended host, `5029e4fd` applied 4.77 and 4.74M/s, `b5364f78` 4.58 and 4.91M/s, and release 0.5.0 4.42 and 4.46M/s.

## The other variants

| Variant | Intel | Zen 3 |
|---|---|---|
| **The allowance is read while the tails are loaded** | 0 to +0.9% | -0.3 to +0.4% |
| **The book's commit follows the planner's update** | -0.4 to +1.0% | +0.1 to +0.3% |
| A list of 1.5 times the capacity (in `c7d35f8b`, removed by `5029e4fd`) | -0.4 to +0.6% | -0.3% |
| No equal shares until the open requests exceed the list by 12; by 24. It weakens the fairness between lanes. The commit "List up to 24 excess requests without equal shares" has it. | +1.4%; +2.3% | |
| A second commit between the selection and the slots' loads, whenever the cutoff is older than planned | +0.8 to +1.6% without its clock read, which the trace needs; with it in every round -0.4% | |
| The recovery from a stall with one clock read instead of four | +0.1% | |
| Waiting until the cutoff is as old as the window | -0.8 to -2.5% | |
| The cutoff rounded to a stamp unit, so that fewer listed requests have expired | +0.3 to +0.5% | +0.3 to +0.4% |
| A window that is 250 ns longer; 200 ns shorter | -7.3%; +0.6% | |
| A margin that may fall to -200 ns; one lost round in 64 | 0 to +1.1%; -4.7% | |
| A fixed cost of 24 or 32 steps, instead of 16 | -1.3%; -2.1% | |
| The lanes counted in the order in which their tails arrive | +0.2% | |
| No separate pass for the slots' loads | -2.9% | |
| The copy loop with pointers instead of an index | -1.8% | |
| The step queue aligned to lines; its lines written first; the next round's lines written ahead | -0.4%; -0.5%; -1.4% | |
| The step queue after the book's commit | -0.1 to +0.7% | |
| The lanes' applied requests counted before the commit; with the responses; in four tables | -0.4%; -0.9%; -0.2% | |
| The same while the next round's slots are loaded; its tails | +0.1%; -0.5% | +0.1 to +0.2%; -0.4% |

Incorrect variants give bounds: 5.6% without the step queue, 1.6-2.6% without the lanes' counts, and 0.9-2.9% without the commit trace.

The [exchange of CPUs](cpu-exchange.md) has nothing to choose from on this host. The rate follows the probe, from 8.0M/s at 307 ns to 5.3M/s at 510 ns. But eight CPUs had the same mean within about 10% in each 300 ms.

## Why 20 µs gains so little

| Bound | Steps in a round | Until the slots are loaded | Until the responses | Until the next sweep | For each step |
|---|---|---|---|---|---|
| 5 µs | 28 | 1,080 ns | 1,590 ns | 1,200 ns | 139 ns |
| 20 µs | 151 | 2,790 ns | 7,250 ns | 4,090 ns | 94 ns |

One more step takes 83 ns, so only 1,550 ns of a round are fixed, and **no bound can give more than 12M/s** in that state of the host. The 20 µs round reaches 88% of that.
About 46 of the 83 ns are the book with its maintenance, 11 the slot's miss, 9 the copy, 5 the response and 5 the queue. Release 0.5.0 gains from a wider bound in the same way.
At 20 µs, a longer list or a window that is 1-2 µs shorter lost 2-5%. A longer window gained 0-2.5%, and fewer lost rounds -1 to +2%.

## The client library

On a saturated lane at Zipf 1.6, a request took about 85 ns, of which the library had half: 16 ns for staging, 4 for publishing, and 22 for polling with the listener's callbacks.
That is about 43 ns, in one run in which the round was slow too, so **the library misses its 35 ns on this host**. It took 33 ns [on AMD](load-generator.md). It was not changed.

## Wrong guesses

- I expected the selection of equal shares to cost 300 ns, as a regression said, and its removal to gain 5%. The longer list that replaces it has to be loaded.
- The taker's cost first seemed to gain 4-6%. That compared it with a slower loop, and added the best of several variants with an error of 0.4% each.
- I expected work to be free while the slots are loaded. The lanes' counts cost there what they cost anywhere, probably because a shared core has half of its reorder buffer.
- Two copies of one build differed by 11%, which suggested a bad compilation. Their profiles were alike, and six further copies agreed within 5%.

## What stands in the way

Twice 0.5.0 needs roughly 1,500 ns less before the commit, and no stage outside the book has more than 330 ns. The round reads up to 85 lines of other cores, at 11 ns each, and runs about 120 instructions for each step outside the book.
Whole cores, clients that demote their lines, and a prefetch instruction would each shorten that. In Java on shared cores, what remains is a redesign that gives the lanes to a second thread.
