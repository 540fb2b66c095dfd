# The book's loop for passive steps

This describes the book up to release 0.5.0. [The generational book](generational-book.md) has replaced it.

## Problem

The book took 48-50 ns a step alone, against a target of 25, and half of the round thread in place. The compiled loop
had about 200 instructions for an add, many of them spills. **The target is still missed:** 32-38 ns. The target of 5
times exchange-core's book is met.

## Method

Variants were loaded into one JVM by separate class loaders and alternated every 500,000 steps of one flow, on an otherwise
idle machine. Figures are medians in ns a step, as ranges over six or more processes. They include staging, prefetching,
reading the results and the commit. "Cached" has 10,000 orders. Four books share the cache in these runs, so they are
slower than `BookBenchmark`.

## Steps

| Change | Cached | 100,000 orders |
|---|---|---|
| One call for each step (`008f268`) | 40-42 | 49-58 |
| Staged steps, one hash for each id, a loop without calls, tombstones unlinked by their own commit (`b868ed4`) | 34-35 | 43-50 |
| A cache of levels by side; the undo operand in the step's record | 31-34 | 40-48 |
| Upper totals in pending entries (both `6b84dfe`) | 30-33 | 40-43 |
| One prefetch loop instead of two | 29-30 | 38-42 |
| Half as many hash buckets (`4d9fbb9`) | | -3 to -5% |

A level that holds orders of a side proves that a new order there has a valid price, does not cross, and changes no
bound or bitmap. So one cache entry replaces a hash lookup and four checks.

## What the compiler needs

- **Few live values.** C2 converts a raw address to a pointer with an instruction of its own. When registers run out
  anywhere in a method, it appears to repeat that conversion at each use, from a private copy. With level creation
  inlined, the loop's prologue stored the base address in 130 stack slots. Rare cases now leave the loop.
- **Inlining that does not depend on the profile.** A getter on a path that warm-up seldom took stayed a call, and forced
  inlining still stopped at a size limit. `conf/jvm/common.options` sets both. Without it, results are the same.
- **No unrolling.** A loop that ends on `!=` with a stride above 1 has one mispredicted exit instead of three.

A heap array as the base gives the best code in a small test. It was not tried in the book, because allocating a gigabyte
on the heap would stop a replica's voting thread.

## What lost

| Option | Result |
|---|---|
| Leaving the loop for every empty level, without the cache | 29 against 30, cached; within the noise |
| `base \| offset` instead of `base + offset`, to avoid the conversion | 35 against 31-34 |
| No totals above height 1 (incorrect; it bounds the gain) | 28 against 30 |
| No totals above the level (incorrect) | 27.5 against 30 |
| Two or four ids to a bucket, so that shed ids waste fewer lines | -2 to +6% |
| Twice as many buckets; 64-byte orders | +4 to +10%; +2 to +5% |
| Loading the next makers before each round | No change, alone or in place |
| Loading each firm's next bucket line after the commit | -1 to -4% of goodput in place |
| Wide prices: loading the buckets of levels before freeing them, retaining 128 levels, a larger node table | No change |

## Wrong guesses

- I expected a third of the instructions to give a third of the time. The loop already ran about 2.7 instructions a
  cycle, and staging added a pass. Each 7 instructions cost about 1 ns.
- I took the stalls of the unlinking stores for TLB misses. They remain with a book of 2,000 orders, so they are more
  probably a store buffer that waits for the notification's line.

## What it cost

A step that creates a level first fails in the loop. In the same runs, wide prices became slower alone: by 10-25% at a mean
spread of 10,000 ticks, and by 5-20% at 5 million. **In the cluster no gain on `wide_prices.toml` is shown.** Four alternating runs
gave these M/s:

| `008f268` | `0d49786` | `244e04f` |
|---|---|---|
| 1.54, 1.18, 0.78, 0.99 | 2.16, 1.37, 1.59, 1.81 | 0.88, 1.63, 0.94, 1.50 |

The middle commit looks better, and seven other runs near it gave 1.3-3.2M/s. I did not find why. On wide prices, the
smaller hash table makes no difference to the book alone, and the deferred queue gains 2-7% within one run. In two of
those seven runs the slowest response took 2.0 and 2.9 ms. That is unexplained too, and did not recur in 17 runs of `244e04f`.

Each order there creates and later frees two trie nodes, which takes about six cold lines. Merged prefetch passes did not
change that; it needs a structure with one node for an isolated price.

## Not built

With 2,000 orders instead of 100,000, the round engine applied 7.0-9.8M/s against 4.8-7.1M/s. That bounds what a better
layout can gain. A separate young generation would get perhaps half of it, because one old cancel makes a round wait for
both misses, and about two rounds in three have one.

## exchange-core 0.5.3

Its `OrderBookDirectImpl` replayed the `open` flow in the same JVM, alternately, with a replace as a cancel and an add.
Both books ended at the same depth. In nine pairs it took 179-244 ns against 32-42 ns, and once against 63 ns: ratios of
5.4-6.5, and once 3.9.
