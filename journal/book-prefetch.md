# Prefetching in the book

This describes the book up to release 0.5.0. [The generational book](generational-book.md) has replaced it.

## Problem

With 2,000 orders a step took 33 ns, with 100,000 it took 57, and with a million 133. Canceling an
old order is three misses in a row: its bucket, its record, and its four neighbors. Java has no
prefetch instruction, and a load that misses blocks retirement. The method and its noise are
described in [book-layout.md](book-layout.md). Figures are nanoseconds per step.

## Passes over a round of 40

| Flow | None | Buckets | Plus targets | Plus neighbors | Plus two makers a side |
|---|---|---|---|---|---|
| Cached | 32.7 | 36.9 | 37.0 | 39.1 | 40.6 |
| 100,000 orders | 56.6 | 53.4 | 42.7 | 43.9 | 45.3 |
| 1M orders | 133.3 | 101.9 | 82.1 | 82.1 | 83.7 |

The first attempt computed each hash and loaded its bucket in one loop, and gained nothing (77.9
against 78.4, with the warm-up error described in book-layout.md). Too few of its iterations fit in
the reorder buffer. Addresses are now computed in one loop and loaded in another.

At 10M orders the passes took a step from 163 to 100. A further pass over the second order of each
chain gave 92.2 against 95.8, within the noise, and was removed.

## Wide prices

They were the worst flow by far, because trie nodes miss as well. Above 6,000 nodes, three more
passes load each new order's level, its parent and its last order.

| Mean spread | Before | Larger node table | Plus the passes |
|---|---|---|---|
| 10,000 ticks | 148 | 144 | 117 |
| 10M ticks | 347 | 282 | 258 |

Retaining 256 empty levels instead of 2,048 gave 114 and 231; the limit is now 1,024. A price of its
own for each order remains about four times slower than `open.toml`: each add creates two nodes, and
each cancel later frees them.

## Moving misses out of the round

In the sequencer a round holds 6-20 steps, not 40, and the three passes took 440-470 ns of each
whatever its size. The sequencer also waits for the lanes' cache lines before each round, so loads
that do not depend on the next steps can overlap with that wait. `prefetchDeferred` makes them.

- A cancel leaves a tombstone, and the next round's commit unlinks it. This removes the third pass.
- A firm's ids increase, so its next buckets are known.
- After a trade, the next makers of that side are known.

Rounds of 8 at 100,000 orders, with `prefetchDeferred` outside the timed part:

| Before | Tombstones | Plus one bucket line | Plus two | Plus 3 makers | Plus 6 | 3 makers, all timed |
|---|---|---|---|---|---|---|
| 73.8 | 60.1 | 54.2 | 48.0 | 48.4 | 46.2 | 67.8 |

A later run on a busier host gave 85.8 before and 71.0 after. The makers change the mean by less
than the noise. They stay because their misses are serial and fall on a single step.

Where nothing hides them, these loads are a loss: in rounds of 40, 72.4 became 85.9. Replicas
therefore do not make them. Touching only the tombstones' neighbors gave 61.7 against 58.4 without,
and 60.3 before tombstones: the stores of the commit's unlink loop overlap their own misses.
Tombstones cost about 1.3 ns when everything is cached.

## In the sequencer, nothing hides them

The guess above was wrong. With a busy sibling thread the reorder buffer holds about 224 operations, so loads that
follow a pass over the lanes start only when that pass has ended. The variants alternated every 1.7 ms in one run of
the round engine; figures are million steps a second.

| Offered | No deferred loads | Neighbors | Plus next buckets | Plus makers |
|---|---|---|---|---|
| 6M/s | 5.62 | 5.69 | 5.61 | 5.48 |
| 40M/s | 7.52 | 7.47 | 7.00 | 6.96 |

In those runs "no deferred loads" still touched the neighbors with the buckets. In the whole cluster, leaving that
out as well gained 5-7%. `prefetchDeferred` (commit cac4fdb) was removed. Tombstones stay: they took the book's passes
from 26% of the round thread to 12%.
