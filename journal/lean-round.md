# The lean round

## Problem

`60d0d57` applied about 5M/s of the open, no more than the release before it. A patch on it applied 1.3 to 1.8 times as much, but
bypassed `SharedMemory`, penalties, lane counters and the preference for cancels, and halved wide prices. The aim was that speed with
every feature, and then twice `60d0d57`.

**The product now equals the patch. It applies 1.48 times as much as `60d0d57` without replication, and 1.36 times in whole runs.**

## Method

Whole runs of one build differ by 2x. `scripts/compare-rounds` loads each build with its own class loader, and lets them take turns of
40 ms on the same 18 threads. A constant that is read from a system property is folded by the compiler, so a variant costs nothing, and
the serving code has no switch. There is no replication in it. Two copies of one build agree within about 3%; the ratio of two
different builds moves by about 5% with the state of the host. **A single change below 5% is therefore a hint, not a result.** `perf`
sampled the round thread by time, and the samples were mapped to instructions.

## Result

Means of three runs of that tool, on the flow of `open.toml`.

| Offered | `60d0d57` | Patch | Product | Product, with the clock read before the staging |
|---|---|---|---|---|
| 40M/s: applied | 7.44M/s | 10.97M/s | 11.04M/s | 10.56M/s |
| 40M/s: steps in a round; lost rounds | 23; 1.9% | 34; 0.4% | 36; 0.7% | 32; 0.6% |
| 10M/s: BUSY | 32.5% | 17.7% | 17.6% | 18.9% |
| 5M/s: BUSY | 5.8% | 3.2% | 3.0% | 3.1% |
| 1M/s: BUSY | 0.95% | 0.74% | 0.70% | 0.74% |

So the sequencer gains 42%, and the client's late clock read 4.5% more. Other traffic, in one run each and before the last three
changes of the next table, in M/s at 40M/s offered:

| Traffic | `60d0d57` | Patch | Product |
|---|---|---|---|
| `wide_prices` | 2.57 | 1.53 | 3.86 |
| `deep_book` | 2.06 | | 3.36 |
| `zipf_0`; `zipf_1_6` | 5.87; 5.75 | 9.02; 8.10 | 9.12; 7.64 |
| `sparse_ids`; `replace_heavy`; `fast_drift` | 5.64; 4.93; 5.31 | 8.10; 7.01; 8.13 | 8.28; 6.82; 7.72 |
| A bound of 20 µs | 6.66 | 9.76 | 9.62 |
| 80M/s offered | 6.35 | 9.34 | 9.33 |
| No handles (after those changes) | 4.96 | | 7.24 |
| A fifth of the cancels stale (after them) | 5.04 | | 6.39 |

## Whole runs

Medians of runs that alternate, on 32 CPUs with five flushing replicas. [Performance](../docs/performance.md) has the product's ranges.

| Case | Pairs | Product: goodput, BUSY and refusals, late, maximum | `60d0d57`: the same |
|---|---|---|---|
| The open | 7 | 6.94M/s, 82.6%, 1,095, 52 µs | 5.09M/s (4.90-6.85), 87.3%, 3,435, 55 µs |
| 10M/s | 7 | 5.43M/s (5.16-7.71), 45.7%, 105, 14 µs | 5.89M/s (4.45-6.93), 41.0%, 291, 51 µs |
| 10M/s, before the last tuning | 3 | 5.56M/s, 44.3%, 314, 52 µs | 4.60M/s, 54.0%, 221, 52 µs |
| 5M/s | 7 | 4.28M/s, 14.6%, 68, 14 µs | 4.11M/s, 17.7%, 222, 48 µs |
| 1M/s | 7 | 0.979M/s, 2.1%, 10, 11 µs | 0.975M/s, 2.6%, 17, 45 µs |
| `wide_prices` | 3 | 3.13M/s, 92.2%, 3,200, 194 µs | 2.28M/s, 94.3%, 3,554, 194 µs |
| `deep_book` | 3 | 3.20M/s, 92.1%, 3,877, 145 µs | 2.28M/s, 94.3%, 4,555, 58 µs |
| 80M/s requested | 3 | 6.25M/s of 71M/s, 91.3%, 3,698, 86 µs | 5.17M/s of 77M/s, 93.3%, 4,735, 70 µs |
| 49 client processes | 3 | 5.25M/s, 84.3%, 4,356, 61 µs | 4.17M/s, 88.1%, 5,222, 56 µs |
| Guard 0 and the sequencer killed | 3 | 6.18M/s, 84.4%, 9,023, 132 µs | 4.49M/s, 88.8%, 113,997, 125 µs |
| A bound of 20 µs | 5 | 7.23M/s, 80.9%, 2,701, 61 µs | `644154a`: 11.0M/s, 72.0%, 7,776, 59 µs |

- At 20 µs one thread is a third below the three of `644154a`. They were not brought back.
- With 49 client processes, finality stalled for 150-330 ms in every run, against 9-29 ms with `60d0d57`, and one run had an election. I suspected a
  collection, and then the inlining of `publishNow`; it was neither. The clients' compilers were still busy 2 s into the timed phases, on the replicas'
  CPUs. Why they need longer now is not known. With a warm-up of 10 s the stalls were gone in two runs, so the default grew from 6.2 to 9.7 s.
- A program that calls `offer` had 1.7%, 0.6%, 1.1% and 1.5% BUSY at 10/s, 100/s, 10,000/s and 1M/s, against 4.2%, 3.1%, 1.4% and 1.3%.
- The fence before the late clock read slows the generator: it offers 71M/s of 80M/s.
- In whole runs every CPU is busy, and both builds reach only about 70% of their rate in the comparison tool. Why 10M/s gained nothing in
  the seven pairs, and 20-35% in the tool and in the three pairs, is not known.
- On an 8-CPU host, in two pairs, BUSY and refusals were 11-17% against 4-13% at 10/s, 8% against 9-10% at 10,000/s, 11-14% against 9-20% at 1M/s,
  and 32-34% of 5.7M/s against 44-58% of 6.2-7.0M/s.

## Steps from the first version

The patch checks, matches and answers in one loop. The product has three: it copies the requests into step records, runs the replicas'
loop on them, and writes the responses. The book then never sees a lane, and the firms' gate never sees the book.

| Change | Applied, beside the patch in the same run |
|---|---|
| Three loops over heap arrays, with records named by index, and without branches for expired requests | 0.80-0.84. The copy took 110 instructions a request. |
| A request is one word, records are named by address, and a missing handle is found when its step needs it | 0.79 |
| A store to each slot before the matching | 0.85 (+7%; in a later run, with the next row, 0%) |
| No load of the firm's record with the targets | 0.94 (+7%) |
| Selecting 10/16 of what fits, with the cutoff placed from the predicted next sweep | 0.99 (+3%) |
| The index lines in a pass after the commit | +4% in two runs, -5% and 0% in two others |
| Tail words in arrays, with one store for each lane and an 8-instruction test; the window from the demand | 0.94-1.07 |
| One store for each listed index entry, and one loop less for heavy lanes | +2.5% |
| The step queue before the book's commit, so that their misses overlap | +1.5% |
| The slots' stores in a loop of their own | +2% |

What each restored feature costs was not measured apart. Together they cost what these changes gained.

## Where the time goes

Shares of the round thread in a running cluster, at 9.1M/s, in percent; and those of the patch and of the second version above, in turns of one run.

| Stage | Product, in a cluster | Second version | Patch |
|---|---|---|---|
| Tails, and finding the open lanes | 12.5 | 22 | 18 |
| Listing | 5.8 | 7 | 6 |
| Slots | 7.9 | 8 | 9 |
| Copy, or the patch's filter | 6.3 | 5 | 3 |
| Loads of targets and of index lines | 17.5 | 20 | 16 |
| Passive steps and responses | 17.8 | 15 | 18 |
| Steps that may trade | 5 | 3 | 4 |
| Index update | 8.4 | 7 | 8 |
| Clock, compare-and-set, queue, and code that runs once a round | 17 | 15 | 18 |

The last two columns include the idle time between turns, under "tails". The thread runs 5 to 8 instructions a nanosecond. A step costs about
80 ns at the margin, of which the passive loop is 15, so one thread cannot exceed about 12M/s in that state of the host.

## What lost

| Option | Result |
|---|---|
| A window that falls when a round is full and rises otherwise, as in the patch | Within 5% at every rate, but one flooding lane shrinks the window of all. The demand counts four requests of a lane at most. |
| A second compare-and-set at each sweep, which sheds exactly what does not fit | -8 to +3% at 40M/s, and no gain at 10M/s: counting the demand and the notification cost 130 ns. It remains only for a cutoff that is 770 ns older than planned. |
| Selecting all that fits, or a reserve of 50 ns | -1 to -22%: requests that are read and not applied, and 4-17% lost rounds |
| A cutoff at or after the commit time | -3 to -18%: the round has time, but too few requests |
| Fetching the slots with stores instead of loads | Equal. It is also wrong: a lane that is attached again lists answered slots, and the store would erase their detail. |
| Loading the buckets with the targets | +4%, like the pass after the commit, and the two do not add up |
| Listing the index lines before the notification | 0% |
| That pass while a log is applied | -8%: the lookups have loaded most of the lines. Batches of 32 to 256 steps were equal. |
| Volatile loads whose value is unused, as a prefetch | The compiler removes them: 3.8M/s |
| A form of the open-lane test that the compiler should vectorize | It did not |

## Wrong guesses

- I took the deadline for the limit, and expected 3.5% from each 100 ns. Every setting of the window and the margins lay within a few
  percent of a flat optimum, because a longer round also has more work after its commit.
- I thought the late clock read made the sender's warm-up pass needless. In `bench` it did. In a firm's own program the code after the clock
  read is cold and barely compiled: 89% were BUSY at 10/s and 44% at 100/s, against 8% and 3% before. With a first pass that publishes
  nothing, they were 4% and 2%.
- I gave the dry run a method of its own. The compiler inlined separate copies into it, so the real round's code stayed cold. On 8-core
  hosts 26-76% were then BUSY at 10/s, mostly by lost rounds, against 21-27% before. Both now share one call.
- A duty cycle that ended after moving a stale cutoff never served if the next cycle came late. Scripted tests found that.

## The slowest requests

`60d0d57` had maxima of 1-6 ms in some runs. Here it had 2.1 ms once, on `wide_prices`, and the product 2.3 ms in a run whose virtual CPUs
waited 316 s for the host, and 3.3 ms in an ordinary one. A client refuses requests while no responder runs, so such a response
needs a pause of the whole machine, or a sender that loses its CPU between its clock read and its publish. That interval held all of the
staging, and now holds a few stores. In 11 later runs of `60d0d57` that printed every response over 250 µs, there was one batch of them: it took 265 µs, all
between the sender's clock read and its publish. No millisecond maximum recurred, so that confirms the mechanism, and not those maxima.

## Not tried

- Two commits in a round, the oldest requests first. By the figures above it gains about 10%, and needs a partial rollback.
- Decoding on the standby's idle encoder thread, which [came later](standby-lag.md). Decoding is a quarter of the standby's work, and the standby
  was 84% busy beside a sequencer at full load.
- The firm's links next to the order record, which would halve the lines of young orders.
