# Book layout

This describes the book up to release 0.5.0. [The generational book](generational-book.md) has replaced it.

## Problem

The book has one writer, so its time per step limits the whole system. The target was 25 ns a step
with undo at 100,000 resting orders, and 5 times exchange-core's book. It must also cover the whole
price and id ranges without a quadratic input or an unbounded call. **Both speed targets were
missed**: 44-73 ns, and a median of 4.1 times. [book-loop.md](book-loop.md) continues this entry.

## Method

Every figure is from a shared virtual machine (Zen 5, 2.7-3.3 GHz) with other builds and tests
running, and without hardware counters. Two effects of the host exceed most differences between
designs:

- A pointer chase costs 5 ns up to 512 KiB and about 18 ns up to 2-8 MiB, depending on the minute.
  Beyond that it costs 140-180 ns. A book of 100,000 orders is 4 MB.
- On a flow that fits in the cache, one build took either 22 or 35 ns a step within one run. A
  busy sibling hyperthread is the likely cause; it cannot be seen from the guest.

So variants were loaded into one JVM by separate class loaders, and alternated every million steps
of one flow. Figures are medians, comparable only within a row. JMH was not used: a book's cost
depends on its history, so `BookBenchmark` replays one long flow and checks the final state hash.

## Design

| Need | Structure | Rejected without building, and why |
|---|---|---|
| Order by id | Chained hash, newest first. A recent order is nearly always the head of its chain, and undo is a push or a pop. | A per-firm window with an overflow table: a fifth of all orders outlive the window, which adds an unpredictable eviction to each add. |
| Level by price, next level, totals over a range | 64-way trie with hashed nodes, bitmaps and totals | Direct-mapped price pages: 10M isolated prices do not fit. A crit-bit tree or B-tree: many dependent loads on wide prices. |
| Levels that empty and refill at the spread | Empty levels wait in a FIFO of 1,024 before they are freed | Freeing at once: an unpredictable branch on every cancel, and undo would have to rebuild nodes. |
| Mass cancel | A doubly linked list per firm, which is in id order by construction | Scanning the book. |
| Best price | An upper bound that only a seemingly crossing order makes exact | Updating it on each cancel. |
| Undo | One word per change; removed records keep their links until the commit | |

## Steps

Nanoseconds per step, without prefetching. "Cached" is the same mix on 2,000 orders.

| Flow | Objects, three-multiply hash (8954439) | Static functions of one base address | Plus one-multiply hash |
|---|---|---|---|
| Cached | 46.3 | 37.6 | 32.7 |
| 100,000 orders | 71.8 | 59.5 | 56.6 |
| 1M orders | 151.8 | 143.0 | 133.3 |

The first version was an ordinary object graph. Its compiled `apply` spent much of its length on
loading references, null checks, array bounds checks and spills. Putting every scalar in the
off-heap header left about 160 instructions for a cancel and 210 for an add.

The one-multiply hash keeps consecutive keys in adjacent buckets. Its multiplier is random for each
book, so a firm cannot choose colliding keys. The cost is a tail: an unlucky multiplier lengthens
the chains of one particular stride. Results never depend on it.

Removing one feature at a time from the second version, to see what each costs:

| Flow | All | No range totals | No firm list | Mask for a hash | No undo | None of the four |
|---|---|---|---|---|---|---|
| Cached | 35.5 | 33.2 | 34.6 | 31.5 | 35.5 | 25.2 |
| 100,000 orders | 55.2 | 50.1 | 52.4 | 46.1 | 51.6 | 38.1 |

So 25 ns was out of reach in the host's slow state even for a book that does much less.

## Wrong guesses

- **Mispredicting the order type.** Strictly alternating adds and cancels took 31.2 ns against 31.0
  at 10,000 orders, and 27.4 against 30.9 at 400. Sorting a round by type, with its conflicts between
  steps, was therefore not built.
- **Loads waiting for earlier stores.** Disabling speculative store bypass doubled the time (34.6 to
  64.0), so the normal run was not serialized that way. Time follows the instruction count, at about
  0.13 ns each in the slow state.
- **Records on cache-line boundaries.** 64-byte orders against 40-byte ones: 76.4 against 78.9 in
  one run, 65.8 against 64.7 in the next.
- **Warming up on the preload.** With `-XX:PerMethodTrapLimit=0` a method is never recompiled, and a
  preload has no cancels, so the cancel path was compiled as cold and not inlined. Prefetching then
  seemed useless. The benchmark now warms up on a mixed flow.

## exchange-core 0.5.3

Its `OrderBookDirectImpl` replayed this project's flow in the same JVM, alternately, with a replace
as a cancel and an add. Both books ended at the same depth. It keeps no undo log.

| Flow | Novara | exchange-core | Ratio of each pair |
|---|---|---|---|
| `open`, 10 runs | 44-73 | 200-301 | 3.5-6.8, median 4.1 |
| 1M orders, half of the cancels old, 5 runs | 104-130 | 486-641 | 3.7-6.2, median 4.7 |

On its own flow, with JDK 17, it took 219-284 ns in the same minutes.

## Worst case

10M orders on 10M prices 214 ticks apart, with ids 2^20 apart:

| What | Figure |
|---|---|
| Off-heap size; peak resident size of the process | 1,026 MiB; 1,167 MiB |
| Construction | 0.4 s |
| A FOK that cannot fill | 3 calls, 5.8 µs |
| Mass cancel of 1,000 of the orders | 63 calls |
| Sweep of 60,000 | 3,750 calls |
| State hash | 3.4 s and 11.2 s in two tries |
| Snapshot of 270 MB: write, read | 13.5 s, 12.4 s |

The aim was 900 MiB. Over half of the size is trie nodes, of which isolated prices need two each.
Path compression would save about a quarter of them, but changes structure during a round, which
undo now never has to do. The traversals for a hash or a snapshot take one cache miss after another.

One shape remains linear per request: a FOK with self-trade prevention that fails only because of
the firm's own orders, when both the firm and the price range hold many. Totals by firm and price
range would fix it, at the cost of a second trie update on every step.

## Tests

The property test passed 20,000 seeds once, and runs 300. Of seven bugs planted in the book it
caught six. The seventh, a lookup that ignores the firm, needs two firms in one bucket, and now has
its own test.
