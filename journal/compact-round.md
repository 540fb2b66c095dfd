# The compact round

## Problem

Release 0.1.0 (`644154a`) applied about 5.4M/s of the open, and answered a third or more of lone requests BUSY. A throwaway
probe with the same slots, decision word and guards, but with handles and one pass over the requests, applied 1.5 to 2.4 times
as much. The aim was to grow that design into the product, and to double the goodput.

**The aim was missed.** Lone requests and wide prices gained. The open did not, and a 20 µs bound lost half.
[Performance](../docs/performance.md) has the figures.

## Method

Whole runs of one build differ by a factor of two, so most figures below are single runs and show only large effects. Two
methods were more exact:

- Variants of a setting alternated every 1.3 ms inside one run, and the applied steps were counted for each. Equal variants
  agreed within 1%.
- `perf` sampled the round thread in the running cluster, and the samples were mapped to instructions.

## Versions, in order

| Version | The open, M/s | `644154a` beside it | Probe |
|---|---|---|---|
| Burst trie, index at the commit, requests copied straight into the book (`65a4fa4`) | 4.0-5.4 | 3.6-6.8 | |
| Stamps in the tail word; a cache of bottom pages | 4.1-4.8 | 2.7-5.1 | |
| Handles, with separate passes; buckets loaded after the commit | 4.7-6.2 | 4.8-5.6 | 12.4 |
| One pass; a ring of recent orders for each firm, indexed in batches | 2.3-3.7, on a starved host | 4.6 | 6.3-7.8 |
| The same, with one eviction for each new order (`7785318`) | 3.2-4.4 | 5.1 | 8.5-12.2 |
| Every order indexed, its lines loaded with the targets (`05e107d`) | 3.0-7.2 | 3.4-6.3 | |

Some of these runs were profiled, which costs about a tenth. The third row may be the best of them; it was not repeated.

## Single changes, alternating inside one run

| Change | Effect on applied steps |
|---|---|
| Letting the cutoff reach the commit time, instead of 675 ns before it | +12% |
| Loading the commit's buckets after the compare-and-set instead of before it | +8% |
| Deferring the book's commit and the queue into the next round | -10 to +2% |
| Loading the canceled orders' neighbors before or after the compare-and-set | -2 to -4% |
| Taking each slot's line with a store before reading it | -1 to +1% |
| A headroom of 1.0 to 3.5 for the demand; a reserve of 50-350 ns; reading an eighth or a quarter more | Within 4% |
| At 3M/s, 150, 300 or 500 ns more for a request to become visible | -2, -6, -11% |

Rings of 128 or 256 slots instead of 1,024 showed nothing in whole runs.

## The lazy index

Most orders are canceled through a handle while they are young, so they need no index. A ring of 128 or 256 orders for each firm
held them, and only the survivors, about a fifth, entered the hash table. It saved instructions and lost time: the ring's
entry at an addition, the entry at a removal and the survivors' lines were three more dependent misses in each commit. Index
and unlinking took 23% of the round thread, against 10-16% with the eager index.

## Lone requests

| Step, at 100-300 requests/s | BUSY |
|---|---|
| Start | 45-71%: half were published too late, and 42% of the rounds lost |
| The sender's warm-up pass also publishes, and the real engine rehearses a request | 14-27% |
| The same, warming every 80 µs instead of every 8-20 | 52% |
| The cutoff trails by 1.5-2.4 µs, and a second compare-and-set moves it up to the request | 16-42%, and 11-14% at 1M/s. It sheds requests that are not visible yet. Removed. |
| Warming every 6 µs, a trail of 1.1-1.4 µs, and the client claims its next slots after a publish | 3-7% |

At 3M/s, 16% were BUSY because the planner kept the fixed cost of the last overload. Sampling every fourth round, and always
reading eight requests, gave 4%.

## Wrong guesses

- I counted instructions. The round thread runs about 4 a nanosecond in the cluster, but half of its time is misses. A random
  load took 19 ns within 2 MB and 177 ns within 4 MB, so the shared last-level cache is of almost no use. Even the 300 firm
  records missed.
- I expected handles to remove the index's cost. They remove one dependent miss, but the index must still be kept for requests
  without handles, mass cancels and queries. The probe has no index.
- I deleted the ingress and egress threads (last in `644154a`) before the single thread had matched them at 20 µs. It has not.
- I suspected that speculative store bypass was off. A test showed that it is on.

## Not tried

- The firm's links inside a 64-byte order record, which would save one cold line for each cancel.
- The index on another thread, or built only when a request needs it.
- The earlier book's loop, at 32-36 ns alone against 40, under the new round.
- Lanes on huge pages. Guest huge pages made no difference to a pointer chase, so the host probably uses small ones.
