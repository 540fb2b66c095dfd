# Lazy links

[Later tuning](book-tuning.md) changed the prefetches, how a horizon moves, and the steps that need the backlog.

## Problem

The [generational book](generational-book.md) took half of the round thread's time, and its profile was flat. Each new order was linked into a price queue, a total and its firm's list before
its response, and unlinked after it. On the open, seven of eight orders die in the nursery, and most of those are canceled far from the best price. So most of these links were never read.

## Design

| Part | Design | Reason |
|---|---|---|
| Record and node | A record of 16 bytes has the key, the quantity, the firm and the flags. The links, the rank and the leaf are in a parallel node of 24 bytes. | A bucket is one line instead of three, and an order that dies unlinked never touches its node. |
| Horizon | Each side has a rank about 512 orders behind its best. Only orders within it are queued before a taker. | Queues of one price stay in time order, because a horizon moves back only while nothing is unlinked. |
| Backlog | All other links wait for the promotion, or for a step that needs them. | The nursery is in time order, so linking it from its oldest record keeps both the queues and the firms' lists sorted. The matching rules did not have to change. |
| Removal log | A cancel or a fill only clears the quantity and logs it. | A rollback only adds quantities back. The relinking of makers is gone, and so is the skipping of later steps' orders. |
| Maintenance | Unlinking and promotion run once for up to 128 steps. | They share one round of misses, and the mispredicted ends of seven loops. |

A step that needs the backlog may follow uncommitted cancels of unlinked orders. Skipping those would leave them unlinked after a rollback, so the book reverts the log, links, and replays the log.

## The cost: a step that needs the backlog

The longest backlog has 14,208 records. With all of them live, linking it took at least 0.19 ms with the open's prices and 2.1-3.5 ms with wide ones, on a loaded host. On the open about a fifth are live. The step then loses its round, and is answered BUSY. The links survive
the rollback, and the book links each batch in its commit for the next million orders, so the retry and all similar steps find nothing to link. An idle sequencer has no backlog.

The alternative was a logged change of the rules, which answers every mass cancel and wide `fok` as pending. It would have kept two sets of rules for ever, for the sake of old logs.

## Results

The books took turns in one process, in 6 or 8 slices of 300,000 steps, on a shared Zen 5 host. Batches have 30 steps unless stated, and all limits but the band are on. Figures are medians of ns a step,
with the range of the ratio to 0.5.0 in parentheses. Release 0.5.0 has no handles here, and the prototype has no limits.

| Flow | 0.5.0 | Generational book | With lazy links | Ratio to 0.5.0 | Scalar prototype |
|---|---|---|---|---|---|
| `open` | 36 | 37 | 30 | 1.23 (1.10-1.37); 1.36 in two other runs | 23 |
| Batches of 240 | 39 | 24 | 23 | 1.70 (1.63-1.82) | 16 |
| Zipf 0 | 35 | 35 | 27 | 1.26 (1.21-1.30) | 23 |
| 75% replaces | 47 | 44 | 37 | 1.25 (0.96-1.35) | 28 |
| Wide prices | 93 | 80 | 57 | 1.57 (1.42-1.71) | 44 |
| 10M orders | 95 | 93 | 83 | 1.15 (0.96-1.24) | |
| A full book | 44 | 56 | 43 | 1.03 (0.95-1.16) | 39 |
| The AAPL trace, batches of 30 to 90 | 27 | 24 | 27 | 1.01 (0.89-1.08) | 18 |
| A price that moves one spread in 10,000 steps (other runs) | 103 | | 150 | 0.68 (0.59-0.78); the generational book had 0.75 | |

**The prototype's speed is not reached.** The trace is slower than before: its book is so thin that every order is near, and the queueing now branches on orders that the same batch canceled. A moving price was and
remains slower than in 0.5.0: its takers follow chains of old orders, and its horizons move all the time.

| In the round, at 40M/s offered | 0.5.0 | Generational book | With lazy links |
|---|---|---|---|
| Zen 5, on a slow core | | 7.7M/s | 9.4M/s |
| Zen 5, a later round | 8.5M/s | | 10.5M/s |
| The same with wide prices | 3.7M/s | | 5.8M/s |
| Zen 3 | 9.0M/s | 7.9M/s | 9.1M/s |
| Zen 3: ns a step before the commit; ns of each commit | | 36.5; 422 | 26.7; 562 |

Each row is one run. The options for 0.5.0 in these runs also kept two small methods of the new prefetch from being inlined, so the last column is slightly low.

## Each change

The flows alone are batches of 30 steps with a capacity of 375,000. "In the round" is `scripts/compare-rounds` at 40M/s offered. Equal variants differ by about 3%.

| Change | Gain by itself | Kept |
|---|---|---|
| The design above, with two rounds of misses in each maintenance | 1.05 alone, 0.99 in the round. The time before the commit fell, and the commit grew by as much. | Yes |
| No prefetch of the tombstones' neighbors. Their stores come last, and drain while the round goes on. | 1.10 alone; later 1.03-1.06 alone and 1.03 in the round | Yes |
| A horizon 256 leaves deep instead of 48, found in parts of 12 leaves | Wide prices went from 0.93 to 1.59 times the previous book, together with the next row. With 48, takers passed it once in a million steps, so the book was never lazy. | Yes |
| Two passes for allocation and admission, intervals in the operation table, and a shortcut for `ioc` and `market` | Not separated; with the rows above, 1.12 on the open. The single pass had 105 instructions for each order, and kept two of its counters in vector registers. | Yes |
| Maintenance after 128 steps instead of each batch | 1.11 in the round. On Zen 3: 0.90 for 50 steps, and 0.99 for 256. | Yes |
| Prefetching from a list, instead of inside the listing loops | 1.09 in the round. The loops had too many instructions for each line to fill the reorder buffer with misses. | Yes |
| An interval that shrinks so that a run loads 40 lines | Not timed. With a fixed interval, the batches of a book of 2M orders had a 99th percentile of 15 µs, against 7 before. With 10M orders it is now 7, against 6. | Yes |
| A `fok` reads each page of totals from the directory on, by fours and with a mask of its keys | 1.97 with 10% unfillable `fok` orders, which is level with 0.5.0 again | Yes |
| A shortcut for an order that only a count can reject | 1.17 in a full book | Yes |
| Following 16 queues at once ahead of the takers (the commit "Prefetch the makers of a moving price") | 1.12 with the fast drift above, and 0.97-1.03 on four other flows. It would first run interpreted, inside a burst. | No |
| Prefetching the node of a survivor's bucket | 0.96-1.02 | No |
| A table for 105,000 orders instead of 375,000 | None, in one run with an equal state of the host | No |
| A nursery of 8,192 or 32,768 orders; an index of 16,384 chains | 0.91, 0.95 and 0.94 in one run on Zen 3 | No |

## Wrong guesses

- **Time after the commit is not cheap.** The round's model weights it half. But the round applies the requests that arrive between its commit and its next sweep, and the commit already filled that window.
  So the first version, with 22 instead of 31 ns a step before the commit, gained nothing.
- **A miss is not free because others are in flight.** A round of misses takes about 200 ns, and each further line 7-9 ns in a loop of loads alone. Stores hide their misses entirely, but only if few stores follow them.
- **The lazy paths were hardly tested by the existing flows,** whose mass cancels keep the book eager. With parameters that make a backlog grow again at once, 2 of 120 seeds failed: a horizon that moved inward left the
  cached best order unchecked, a bound then passed the horizon, and a near order was taken for a far one. `OrderBookBatchTest` now runs each flow with such parameters too.
  The search for that fault turned up a second, which 100 seeds do not reach: a horizon moved ahead of a long order, which then rested unqueued. `LazyLinkTest` forces it.

## What is left

An order that survives costs about eight cache lines: its bucket and its node twice, and four neighbors. That is a third of the book's time on the open, for one order in eight. Nodes that lie in each firm's
order, and queues that drop dead entries in bulk, could halve it. A taker with two fills takes about 150 ns, mostly in mispredicted branches and dependent loads.
