# The generational book

[Lazy links](lazy-links.md) later changed the records, the linking and the commit that this entry describes.

## Problem

The book limited the round, the standby and the replicas alike. It applied one step at a time, so each step paid a mispredicted branch on its
type, and each cancel a chain of dependent cache misses, which [handles](book-prefetch.md) hid only for local lanes.

A prototype kept the newest orders in a ring and the survivors inside hash buckets, and applied a batch in branch-free passes. In alternation with the
previous book it was 2.2-2.5 times as fast on the open, 1.9 times on wide prices and 1.7 times with 10M orders. It had no `fok`, mass cancel, amend,
day flag, controls, limits, queries or snapshots. This book is that source with those features, and it keeps only a part of that gain.

## Result

The books took turns in one process, in 12 slices of 500,000 steps, with batches of 30 to 90 steps, on a shared and loaded host. Release 0.5.0 found its targets
by id, without handles. It and this book had every limit on but the price band; the prototype has none. Figures are medians of ns a step, and the
ratio's range over the slices is in parentheses.

| Flow | 0.5.0 | This book | Ratio | Prototype's ratio | Target |
|---|---|---|---|---|---|
| `open` | 44 | 32 | 1.36 (0.97-1.49) | 2.30 | 2.2 |
| Zipf 0 | 49 | 39 | 1.27 (1.04-1.47) | 2.06 | 2.2 |
| Zipf 1.6 | 55 | 33 | 1.54 (1.32-1.82) | 2.59 | 2.2 |
| Sparse ids | 49 | 34 | 1.44 (1.21-1.63) | 2.46 | 2.2 |
| 75% replaces | 81 | 53 | 1.56 (1.33-1.87) | 2.66 | 2.2 |
| Batches of 30 | 52 | 43 | 1.17 (0.96-1.37) | 1.96 | |
| Batches of 240, as a standby applies them | 43 | 29 | 1.50 (1.31-1.80) | 2.65 | 25 ns |
| Wide prices | 89 | 84 | 1.04 (0.92-1.24) | 2.14 | 1.7 |
| 10M orders | 126 | 130 | 0.99 (0.73-1.06) | 1.71 | 1.7 |
| The AAPL trace | 32 | 27 | 1.18 (1.01-1.30) | 1.69 | 1.7 |
| A full book | 56 | 71 | 0.79 (0.67-0.89) | 1.37 | 1.7 |

No target of speed is met, and a full book is slower than before. Memory is 162 bytes for each order of a capacity of 1M, and 145 at 10M. Below a capacity of
about 500,000 it exceeds the target of 170.

Inside the round, where a batch has about 30 steps and 0.5.0 has its handles, the gain disappears. In four comparisons at 40M/s offered, the first round with lane format 3 and
versions of this book applied 0.93 to 1.11 times as much as 0.5.0. The final version applied 1.04 to 1.08 times as much in two more, and lost 3-4% of its
rounds against 1%. On another host, with an older CPU, it applied 0.80 to 0.91 times as much. The table precedes the last change of the scan.

## What identical results require

The plan allowed 15% for all missing features. It missed that two of them are structures which every step must maintain.

| Feature | Why | Design |
|---|---|---|
| A list of each firm's orders by id | A mass cancel with at most 16 orders ends in its first response. The check of a `fok` with prevention counts its units along that list. | Links in an array parallel to the records, because a record has no spare byte. |
| Totals over ranges of prices | The units of a fill check depend on the count of nonempty ranges, in digits of 6 bits, and decide whether the response is PENDING. | Exact totals in the leaves. A changed entry waits in a queue and passes only its net change to its parent. |
| Limits on counts | The passes link a batch's orders before its removals, so a count is too high at an order's step. | An order is counted ahead only while that cannot exceed a limit. From the first that could, all are deferred to their steps, where the count is then exact. |
| A reset of ids | A dead record could shadow a new order with the same id. | Unlinking a record erases its firm. |
| Day flag, amend, `keep_quantity` | They depend on the target at that step. | The flag shares the firm's field. The other two are always deferred. |

Each cost below is from a variant without that one feature, on the first complete version. Such variants are incorrect, and serve only for timing. The noise is about 5%.

| Variant | Speed on the open | On wide prices | On the trace |
|---|---|---|---|
| No firm lists | 1.10 | 1.03 | 1.04 |
| No limits in the link pass | 1.00 | 1.02 | 0.99 |
| No totals above the leaves | 1.00 | 1.27 | 1.06 |
| In a `long[]`, as the prototype is (a later version) | 1.07 | 1.18 | |
| The prototype without vectors | 1.45 | 1.70 | 1.69 |

The variants explain about half of the distance to the scalar prototype. Profiles show the rest in the takers, which now pass all rules and keep both new structures, and in
the counts and totals of each removal. The book stays off the heap although an array is faster: a collector would copy up to 2 GB, and a replica's voter would wait for that and for the allocation.

## Bounds

| Case in the prototype | Now |
|---|---|
| An empty page pool left leaves unsplit. | Flushing a total lists each page with few orders, so merging needs no search. The pool has room for the worst spread of the others. |
| A split of a cold leaf | It follows the responses, and visits at most 17 orders and those that the batch added, on each of up to five levels. |
| A duplicate id sent the whole batch to other passes. | Each irregular step is one entry in the list of general steps. |
| A crossing order widened its side's bound, even if it was rejected, and so deferred other firms' orders. | Only an order that really rests defers the later ones that it crosses. |
| Many takers in one batch | The caller's work budget ends the batch before the next. |
| The hash | Both multipliers come from `SecureRandom`. One whose continued fraction has a large term is drawn again, because it clusters consecutive ids. |

A `fok` over more than 48 trie entries flushes up to 1,024 waiting totals first. That can lose its round, but the flush survives the rollback. In a full book each order takes the general path.

## Tuning

| Change | Gain by itself | Kept |
|---|---|---|
| Separate passes for admission and queueing | 1.09 on the open | Yes |
| Merge pages only once a quarter of the pool is used, and split at 8 orders until then | 1.27 on the trace, whose best prices were split and merged again and again. Splitting at 8 alone gave 0.99. | Yes |
| 1,024 waiting totals instead of 256 | 1.08 on wide prices and on the trace | Yes |
| Unlink and scan in the commit, after the responses | 1.02-1.04 in the round, which is within its noise | Yes; tombstones no longer outlive their batch |
| Scan at most twice a batch's records, and run 4,096 records ahead while idle | 1.05 in the round in one comparison, with 3.7% of rounds lost instead of 4.9%. After a preload every record survives, and one batch could then load the lines of 320 survivors. | Yes |
| No prefetch of the firm lists' neighbors | 0.92 | No |
| No prefetch of neighbors in the commit of a short batch | 0.97-1.02 in the round | No |
| All five levels of a descent in one pass | 0.89 on wide prices | No |
| A nursery of 8,192 or 4,096 orders; a scan just ahead of the allocation | 0.95-1.02 | No |
| Separate short passes for the index and the chain heads (`6dbf011c`) | 0.98-1.05 | No |
| Subtract removed quantities in the commit, without a branch | 0.96-1.03 | No |
| A decoder with the public Vector API: the commit "Add a decoder with 512-bit vectors" | 0.91-1.00, and 1.00 in the round | No |

The vector decoder gave equal results and allocated nothing once compiled. But the id pass stays scalar, and the limits, the day flag and the irregular steps doubled the prototype's
vector work. Without a gain it is not worth an incubating module in every replica, so the book is scalar on every CPU.

Two guesses were wrong. The nursery's size does not matter, although most samples fall on its loads. And forced inlining has a limit: with the rare paths inlined, C2 reached its node
count and called even the accessors, so those paths are now kept out of line. They then ran interpreted after the round's warm-up, which `BookWarmUp` corrects.

The firm lists and the upper totals are what a further gain must remove. Both exist so that a long order is split exactly where earlier releases split it. A logged change of that
rule would let a mass cancel or a wide `fok` always be PENDING, and build what it needs after its response.

## Snapshots

The applier used to encode the whole book between two blocks. It now copies the memory of a deep book, and encodes the copy in parts of 64 KiB between blocks. Loading
prefetches the buckets of 64 orders at a time. Each row has two runs with 10M orders, and the bytes were equal but for the version.

| | 0.5.0 | Now |
|---|---|---|
| The applier's pause | 4.05 s, 2.94 s | 1.51 s with memory that the virtual machine had never touched, then 0.07 s |
| Encoding | The same | 5.99 s, 4.36 s |
| Loading | 7.65 s, 7.99 s | 1.14 s, 1.40 s |

## Checking

`MixedFlow` generates 120,000 steps of every type for each seed, and hashes each logged input, first response, event, part of a long order and
the final snapshot. The previous book and the first complete version gave equal digests for 400 seeds, and each later change was compared on at least 30. For each seed, batches of up to 1,024 steps with rollbacks,
work budgets and reloaded snapshots gave the same trace. `OrderBookBatchTest` keeps 24 of the previous book's digests.
