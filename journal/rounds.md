# Rounds: topology, length and admission

## Problem

The goal was 40M applied requests a second under a 5 µs bound, and the first target 10M. **Both were missed:** the
cluster applies 3.3-7.9M. This entry says where the time goes and what was tried. [book-loop.md](book-loop.md) and
[topologies.md](topologies.md) continue it for the book and for more threads.

## Baseline

The baseline is commit `3bd75c6`. In the burst of `open.toml`, alternating with `69309ec` on one machine:

| Commit | Goodput, three runs | BUSY | Late responses | Maximum |
|---|---|---|---|---|
| `3bd75c6` | 4.12, 5.73, 4.52M/s | 86-90% | 68,789-79,905 | 72-150 µs |
| `69309ec`, no forecast | 4.81, 4.55, 4.19M/s | 88-90% | 67,281-75,878 | 63-121 µs |
| `69309ec`, defaults | 5.63, 6.17, 4.31M/s | 85-89% | 1,337-4,247 | 50-64 µs |

The ranges overlap, so no gain in goodput over the baseline is shown. The host changes a figure by a factor of two
within minutes. Small changes were therefore judged inside one run: the variants alternate every 1.7 ms, and steps are
counted for each. That resolves about 1%.

## Model

A round costs `O + n c`. `O` is its serial cache misses and its passes over 49 lanes; `c` is the cost of a request. A
request that just misses a sweep waits two rounds, so nothing is shed only if two rounds fit in about 3.9 µs.

I first estimated `O` = 0.85 µs and `c` = 25 ns, or 23M/s. Measured, `O` is 1.3-1.5 µs and `c` 100-140 ns. Three
guesses were wrong:

- **Instructions.** The core runs 4-7 a nanosecond on this code, not 15; probably a sibling thread is always busy.
- **Cache.** A pointer chase over 1.5 MB, repeated every 4 ms, cost 130-175 ns a load on most CPUs. A line that is not
  reused within about a millisecond comes from memory. Fourteen threads that stream through memory on other CPUs cut
  goodput by 20-80% (5.45 to 2.36M/s in one run); fourteen that spin or compute changed it by under 10%.
- **Overlap.** Java has no prefetch instruction, and the reorder buffer hides only about 25 ns of other work.

## Changes, at 40M offered

The first five are from the round engine with in-process clients, one or two runs each, so they include host noise.

| Change | Before | After |
|---|---|---|
| One word for lane, tag and distance; no range checks in the sweep (empty book) | 6.6M/s | 14.3M/s |
| The real book, rounds of 1.85 µs | | 2.4-3.0M/s |
| Longer rounds under overload | 2.4-3.0M/s | 4.4-5.2M/s |
| The newest timestamp in the tail word, so that answered lanes are not read | 4.4-5.2M/s | 5.3-8.6M/s |
| No copy to rotate the first lane | | +0-4% |
| No false sharing through heap objects and the card table | 13% of samples | none seen |
| No load of the tombstones' neighbors | | +5-7% |
| Responses written in one loop after matching | | +7%; +1% at 5M |
| Commit deadline 4.45 instead of 4.3 µs | | +1-2%; 4.6 µs lost 8-13% |
| Demand headroom 1.5 instead of 1.1 | | 0-3%; +17% in one run at 5M |

**Longer rounds** are a trade. When the first four requests of all lanes do not fit a lossless round, the cutoff
moves past the oldest arrivals, and every lane loses those alike. That is less fair than max-min, but at this capacity
even the smallest lane of `open.toml` is above its fair share. A burst on one lane does not lengthen rounds: with
`lane_burst.toml` at 0.4 of its rate, the BUSY share of the 29 smallest lanes went from 4.2% to 5.1%. With bursts on
all lanes it went from 29% to 72%.

**Cancels** are favoured by a bit mask in the tail word, so no slot is read to find them. At 40M offered, 82% of
cancels and 92% of orders are BUSY. The pass that does it, which also drops stale requests, takes 5% of the round thread.

## What lost

| Option | Result |
|---|---|
| One ingress thread sweeps, selects and copies | 0.5-1.0M/s against 5.1M/s |
| Two ingress threads | 0.9-4.4M/s against 4.5-6.2M/s |
| Three ingress threads | 2.7-4.3M/s against 4.9-7.3M/s |
| Loading the decision word with the slots | 0 to -2% |
| A vectorizable pass over the tails; a branch per lane | +1%; -1% |
| Loading the step queue's lines early; a scalar copy into it | -1 to -5%; -4% |
| Rounds of up to 3.7 or 3.95 µs instead of 3.4 | -1 to +7%, within noise |
| Default deoptimization limits | 5.0-5.3M/s against 3.3-5.8M/s in separate runs: not resolved |
| Deferred loads in the book | See [book-prefetch.md](book-prefetch.md) |

The ingress threads were a throwaway prototype with a fixed round length, tuned only over three lengths, and were not
committed. They remove about 0.6 µs from the round but add two cross-die transfers and a second wait to each
request, which comes out of the same 5 µs.

Estimates from the model at that time were: an egress and commit thread, up to +50%; tags instead of tails, one 0.2 µs
miss fewer; a sweep that overlaps matching, three rounds of latency instead of two. All three were then built, and none
wins at 5 µs: see [topologies.md](topologies.md). Two commits a round, by age (+7-10% by the model), was not built.

## Second pass

At a 50 µs bound, where `O` hardly matters, goodput was still 6.3M/s, so the book came first. Then the round's own loops:

| Commit | Runs | Goodput | BUSY | Late responses | Of them `late_other` | Maximum |
|---|---|---|---|---|---|---|
| `3bd75c6` (the baseline) | 3 | 4.38, 2.81, 4.01M/s | 89-93% | 63,938-71,059 | 5,360-7,577 | 66-451 µs |
| `008f268` (before this pass) | 3 | 4.46, 3.89, 4.38M/s | 89-90% | 1,403-5,049 | 552-2,348 | 52-64 µs |
| `244e04f` | 6 | 6.23, 7.90, 3.32, 4.98, 5.73, 5.26M/s | 80-90% | 1,158-6,618 | 483-3,971 | 50-130 µs |

The medians rose by 37% over the baseline and 26% over `008f268`, but the ranges overlap. The generator changed too.
`steady.toml` applied 87% and 94% against 69% twice. The cost: at 100 requests/s the median response is about 0.4 µs
slower (2.5-3.3 against 2.2-3.0 µs), with the same BUSY share. Keeping the levels near the spread cached did not help.

Gains of single changes, from variants that alternate inside one run of the round engine, over six processes:

| Change | Gain |
|---|---|
| The level cache, and each loop as a small static method that is compiled alone (`6b84dfe`, `0d49786`) | -6 to +23% in six pairs of separate runs; the copy fell from about 95 to 50 instructions |
| Planning to end 200 ns before the deadline, without a second clock read in short rounds | +2 to +6%; lost rounds fell from 3-7% to 1-2% |
| Queueing an overloaded round's steps just before the next round loads its slots (`244e04f`) | +4 to +7% |

| What lost | Result |
|---|---|
| Loading the tails once to prefetch them, and again to store them | -15 to -30%: busy clients take the lines back in between |
| A store instead of a load to prefetch the slots | 0 to -5% |
| Claiming the queue's lines with stores before the slots' or the book's loads | -1%; -1 to -7% |
| Queueing every 60 or 200 steps | -1 to -6% |
| Unlinking tombstones in the next round as well | No more than the deferred queue alone |
| Reading 20% or 50% more requests than are predicted to fit, or 14% fewer | 0%; -4 to -7%; -2% |
| A cutoff that trails by at least 450 or 900 ns instead of 675 | -1%; -2% |
| Demand headroom 1 or 2 instead of 1.5; 8 fair turns instead of 4 | -5%; 0%; +1% |
| Reusing the commit's clock read as the next round's start | -1% |
| Default deoptimization limits | No difference in six pairs of runs |

**Moving the round thread.** Its rate is about 5M/s on some virtual CPUs and 9-11M/s on others, and that changes every
few hundred milliseconds; a busy sibling thread on the host is the likely cause. A controller probed CPUs for 3 ms each and
swapped the round thread with another spinning thread. In six cluster runs the best of the sequencer's three CPUs gained
-1 to +10%, and the best of six 0 to +11%. That did not pay for pauses on hosts with equal cores, so it stayed a script
and was not committed.

What remains is about 2.4 µs of fixed cost in a round of 3.4 µs, of which 1.2 µs are four dependent misses. A copy of the
newest request in the tail's line would save one of them only in rounds in which no lane has two requests.
