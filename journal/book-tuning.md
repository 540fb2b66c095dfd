# Tuning the generational book

## Problem

The book with [lazy links](lazy-links.md) missed its target of 2.2 times release 0.5.0, was slower than that release with a moving price, and could stall a round for milliseconds.
Its design and formats were to stay. Every figure here is from a shared Emerald Rapids host whose cores had busy siblings. **None of these changes was timed on AMD.**

## Where the time went

In the rig of `scripts/compare-rounds`, `b5364f78` applied 21 steps in a round, and the book had 37% of the round thread's samples.

| Part | Share of the thread | Work |
|---|---|---|
| Maintenance | 9.3% | 86 survivors and 178 tombstones in 1,000 steps |
| Targets and removals | 9.2% | 3.5% is one round of misses on two or three buckets |
| Ids, allocation and limits | 8.2% | 36 instructions for each step, and 86 more for each new order |
| Takers and the queueing before them | 6.1% | About 300 ns for each taker |
| Calls between the passes, and the commit | 2.7% | About 250 instructions for each batch |

By the disassembly, a step has about 200 instructions, and these loops retire five or six in a nanosecond. A step also loads about 0.8 lines from beyond the second-level cache, at 8-24 ns each when they overlap.
The first line of a round of misses takes 130-250 ns. So this code needs at least 45 ns a step in batches of 24, and it took 56-71 ns. The profile is flat, and ten instructions less gain about 3%.

## Results

The books took turns in one process, in 80 slices of 60,000 steps, and all results and events had equal digests. A cell is the mean of three runs' median ratios to 0.5.0, which has no handles here.
Batches have 24 steps unless stated. Interrupted batches, of over seven times the mean, are left out. The host's speed varied by a factor of two between rows.

| Flow | 0.5.0, ns a step | `b5364f78` | `206bc632` | Target |
|---|---|---|---|---|
| `open` | 93 | 1.28 | 1.36 | 2.2 |
| Batches of 48 | 50 | 1.34 | 1.42 | 2.2 |
| Batches of 240, as a standby applies them | 53 | 1.56 | 1.71, which is 30 ns | 25 ns |
| Wide prices | 129 | 1.50 | 1.58 | 1.7 |
| 10M orders, batches of 256 | 138 | 1.13 | 1.30 | 1.7 |
| A full book | 97 | 1.18 | 1.26 | 1.7 |
| The AAPL trace | 72 | 0.99 | 1.09 | 1.7 |
| A drift of one tick in 10,000 steps | 85 | 0.84 | 1.10 | 1 |
| A drift of one tick in 333 steps | 181 | 0.59 | 0.84; 0.94 in other runs | 1 |
| 1M orders, every target old, batches of 12 | 148 | 0.73 | 0.87 | 1 |
| 10% unfillable `fok` orders | 172 | 0.93 | 0.96 | 1 |

The scalar prototype, which has no limits, firm lists or totals, reached 1.66, 1.87 and 2.11 for the first three rows in another run.

The next table is from the rig, at 40M/s offered. Both newer books run in the round of `b5364f78`, except that this book has a later round in the last two rows. Only the open was repeated.

| Workload, M/s applied | 0.5.0 | Earlier book | This book |
|---|---|---|---|
| `open`, three runs | 5.46, 6.90, 4.95 | 6.37, 8.02, 5.41 | 6.42, 8.00, 5.68 |
| `fast_drift` | 4.55 | 5.06 | 5.46 |
| 1M orders, every target old | 3.58 | 2.76 | 3.22 |
| `unfillable_fok`, at 5M/s offered | 1.33 | 1.17 | 1.19 |

## Each change

Equal variants differ by about 1.5%.

| Change | Gain by itself | Kept |
|---|---|---|
| One pass for allocation and admission, with its constants in a row for each operation, and a bit set of general steps | 1.01-1.03 | Yes |
| Prefetching a survivor's node | 1.02 for the bucket's first two nodes. The exact node, in the second round of misses, adds 1.03 with old targets. | The exact node |
| Prefetching the four neighbors of the table's tombstones | 1.02-1.05, 1.07 with 10M orders, and 1.02-1.05 in the round. With the nursery's tombstones too it gave 0.96, and on Zen 5 that form had lost 3-6%. | Yes |
| A search for the best order that continues where the last one ended, and one unlink pass for each generation | 1.01; 1.13 with the fast drift | Yes |
| The takers' shortcut for a crossing limit order | 1.19 with the fast drift | Yes |
| Horizons that move without an empty backlog | 1.10-1.23 with slow drifts, and 1.00 without one | Yes |
| Summing a page of totals as it is read | 1.03 with unfillable `fok` orders | Yes |
| Admitting orders while the buckets arrive, with a load or a store as the prefetch | 1.00-1.02. The wait moved into the admission. | No |
| Counted loops, which have no safepoint poll | Not timed. C2 recomputed each pointer from the counter, and the loops grew. | No |
| An index of 16,384 or 65,536 chains; a lookup with other masks | 0.99-1.00 | No |
| Following 8 or 16 queues ahead of the takers, again | 1.04 with the fast drift, and none in a sweep | No |
| Half or twice as much maintenance in one run | 0.95 and 1.01 in the round, with old targets | No |

## A slow drift made the book eager

A horizon could move back only after the whole backlog was linked, which took about 6,000 steps. Even a drift of one tick in 50,000 steps consumed its margin sooner. A taker then linked the backlog, and the book
linked every order for the next million: it was eager 97% of the time. I had looked only at the fast drift, and found this by counting.

A horizon now queues only the orders of the prices that it adds, in a scan of the backlog that each fill hastens. Its margin is twice as large. Drifts of up to one tick in 2,000 steps then needed no backlog in 4M steps, and the fast drift needed it three times.

## Steps that need the backlog

| Option | Outcome |
|---|---|
| A chain or a tag for each firm in the nursery | Not built. Every new order would pay for it, and a busy firm's chain is still thousands of records long. |
| A mass cancel scans the backlog within its round | Not built. It would lose that round at each retry. |
| A mass cancel is answered first, and scans afterwards | Chosen. Its result code depends only on the firm's count of orders. The scan takes 16-28 µs. |
| A far `fok` is refused until the commits have linked the backlog | Chosen, because its result depends on all totals. One call of 69 µs, or 475 µs with wide prices, became 100 calls of at most 9 or 27 µs. |
| The same for a taker that passes a horizon, and for the close | Not built. Nearly every round has a taker, so refusing them would stop the venue for as long. They still link the whole backlog. |

## Loading a snapshot

The loader reads from one buffer, and takes one round of misses for 64 buckets and one for their nodes. A reset no longer clears the nodes and the pages. With 10M orders, three alternating pairs took 1.51, 1.96 and 1.77 CPU seconds, against 2.68, 2.63 and 2.35.
Groups of 256 orders, and no prefetch of the nodes, were slower. Encoding still takes one dependent miss for each order of each list, 3.2-5.3 s in all, so [a restart](failover.md#a-restart-with-10m-orders) gains only this second and a faster replay.

## What stands in the way

- **Java has no prefetch instruction.** A load blocks retirement, so a miss cannot hide behind other work. In a C loop over 64 MiB, a line took 7.9 ns with loads and 3.9 ns with prefetches. The rounds of misses are a sixth to a third of the book's time.
- **A survivor costs nine lines,** three of them for its firm's list. With old targets every order survives, and the nursery is pure overhead.
- **The passes are bound by instructions,** and about a quarter of those are register moves and safepoint polls.
- **A far `fok` must count the nonempty ranges,** because that count decides whether it is PENDING. It reads about 90 of them after flushing the totals, in about 2.7 µs, which loses many rounds.
