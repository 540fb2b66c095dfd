# Hiding the round's cache misses

## Problem

After [the lean round](lean-round.md), a round waits four times for memory. **No change here gained more than 1.2%.** The gain came from
[the choice of CPU](cpu-exchange.md) instead.

Stage times at 40M/s offered, in ns for 28 steps, without the timers' own cost; and what one more step costs, from rounds of 165 steps under a bound of 20 µs:

| | Tails | List | Slots | Copy | Targets | Apply | Respond, commit | Queue | Index lines | Index |
|---|---|---|---|---|---|---|---|---|---|---|
| Round | 340 | 290 | 270 | 255 | 195 | 710 | 200 | 150 | 440 | 320 |
| Step | 0 | 3.5 | 5 | 7.5 | 4 | 24 | 3 | 3 | 9.5 | 7.7 |

## Method

Copies of one build in `scripts/compare-rounds` differed by up to 7%. Small changes therefore ran behind a flag that one engine switched every 0.6 ms,
in shuffled cycles; equal variants then agree within 0.3%. As a control, a delay of about 140 ns cost 11% before the commit, and 7% after it. These runs have
no replication and measure no response times, so they give applied steps only. Commit `8df80ff` has the switch and the small variants, and `67bde6e` the timers and the rest.

## A prefetch from a mispredicted branch

Java has no prefetch instruction, and a load that misses blocks retirement. A load on a mispredicted path does not. So a loop ran a random number of
times over dummy entries, and a chain of square roots delayed its exit test. The processor ran on into the real entries, and fetched their lines.

| Random lines in 8 MB | Reading them 370 ns later | After the speculative pass of 35-45 ns |
|---|---|---|
| 16 | 250-300 ns | 57-118 ns |
| 32 | 290-330 ns | 96-223 ns |
| 64, or 16 in 256 MB | 300-320 ns | 280 ns |

One line that is not fetched costs the whole latency, and a load that misses the TLB is dropped. In the round, with the index update moved under the slots'
misses, it hid nothing: 4.3-7.4M/s against 9.1M/s.

## Other options

| Option | 40M/s offered | Lower rates |
|---|---|---|
| **No store that takes a slot's line over before the matching** | +0.8 to +1.6% | 0 to +0.3% |
| The lanes classified by a loop that the compiler vectorizes, which saves about 1,000 instructions | -0.7 to 0% | +0.1 to +0.7%. Not kept: without vectors it would be slower. |
| Skipping a step that may trade when time is short, instead of ending the round | 0 to +0.6% | 0 to +0.6%. Not kept, for its 25 lines. |
| The step queue after the index update | -0.1%; about +2% in a cluster | -1% at 10M/s |
| The index update after the next sweep, with its lines loaded beside the tails | -15% with every round, 0 to -4% with small ones | BUSY at 5M/s rose from 8% to 11-13% |
| No clock read before a step that may trade, while time is ample | -0.5% | 0% |
| A smaller step queue, or a client that invalidates the sequencer's copy of an answered slot | Within the noise of 2% | The same |
| Other margins, windows and capacities | -9 to +2% | |
| Spills to the stack instead of vector registers, or no compressed pointers | The book alone: 54-56 ns against 53 | |

Incorrect variants bound what a redesign could gain: 13% without the id index, 9% without the firms' lists, 24% without both, 7% without the step queue,
and 0.6% without the commit trace.

## Wrong guesses

- I expected instructions to count. Those of the sweep run in the shadow of its misses, and a vector load must first wait for the scalar stores.
- I blamed cold makers for the 225 ns of a step that may trade. The best levels hold a few young orders, and the time is spread over its code.
- I expected the planner's cutoff to cause the BUSY at 5M/s. It causes a twentieth. The rest follows single slow rounds, after which the next has
  more requests than time.
