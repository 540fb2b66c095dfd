# Pooled nodes and a pipelined maintenance

## Problem

With old targets, the maintenance took a third of the round thread: two dependent rounds of misses, and nine lines for each survivor. At 2M/s it ran in lumps of 7-12 µs on a deep book.
The idea was to have fewer lines, one round of misses, and slices so small that no request waits for them. **It gained nothing over the same prefetches in the existing maintenance, and is not kept.** Commit `43d3e0f2` has it.

## What a miss costs

These are C loops on a Zen 5 virtual machine, in ns for k independent random lines.

| Region | k = 1 | 12-16 | 64 |
|---|---|---|---|
| 128 MiB, idle host | 159 | 272 | 559 |
| 128 MiB, busy host, dirty lines | 204 | 405 | 1,075 |
| 1 GiB, the same | 273 | 589 | 1,581 |
| 1 GiB, with the translations cached | 195 | 368 | 999 |

Two adjacent lines cost as much as two random ones.

## Design

| Part | Design | Reason |
|---|---|---|
| Nodes | A pool with a stack of free nodes. A bucket has three records and the references of their nodes. | A new node is one that was just freed, so it is cached. A promotion moves no links. A survivor has seven lines instead of 8.6. |
| Stages | A tombstone and a survivor each wait for two slices. A slice lists the lines of every next stage. | A slice has one round of misses, and a sweep can take part of it. |
| Totals | A node records what its leaf's total has of it. | A leaf can then be split while tombstones wait. |

## Results

Builds took turns in the rig on an idle Zen 3 virtual machine. Both new builds have the prefetch of the makers and the bounded `fok`. Equal builds differ by about 3%.

| Flow | Before: M/s at 40M/s offered; BUSY at 2M/s | Pipelined | The existing maintenance |
|---|---|---|---|
| `open` | 8.38; 2.0% | 8.25; 1.5% | 8.73; 1.7% |
| `old_targets` | 3.76; 13.5% | 3.58; 12.6% | 3.84; 9.5% |
| `wide_drift` | 2.98; 22.9% | 3.11; 19.0% | 3.25; 19.7% |
| `deep_old_targets`, half loaded | 3.87; 22.1% | 4.49; 18.5% | 4.27; 21.6% |
| `unfillable_fok` | 2.37; 21.7% | 3.59; 9.4% | 3.54; 10.7% |
| `fast_drift` | 3.94; 3.8% | 3.55; 5.1% | 3.68; 4.0% |

With old targets its loads took 53 ns a step instead of 61, but its passes took 66 instead of 42. A survivor needed about 270 instructions instead of 165, by my count.

| Variant of it | Result |
|---|---|
| 16 of its lines loaded beside the lanes' tails | 0.88 at 40M/s. At 2M/s the sweep grew by 290 ns, the time after a commit fell by 200, and BUSY rose from 32% to 39%. |
| Slices of about 20 lines instead of 45 | 0.4-3 points more BUSY at 2M/s on each of five flows. A slice has a dozen loops, whatever its size. |
| A third pipeline for the links that spare time allows | BUSY at 2M/s was 32% with it, and 25% without. |
| The same without the prefetch of the makers | 0.80-0.90 of the earlier book. A maker's record is known only from its node, so it costs two dependent misses. |

## Designs that were only bounded

Incorrect variants of that build give the most that these designs could gain on `old_targets`.

| Variant | M/s; the earlier book had 2.58 and 3.42 |
|---|---|
| No firm lists | 2.35 and 3.12, as with them |
| Far survivors are in the table alone: no node, queue, total or list, and so no old maker | 3.41 and 4.45 |

So **a book that does nothing at all for its far orders gains 1.3 times,** and a part of that is the makers' misses, which are now hidden. I built neither design that approaches this bound:

- *A second thread for the far queues and the firms' lists* needs a fourth CPU for each sequencer. A mass cancel, a far `fok` and a long sweep would each wait for it, or fail while the host stops it.
- *Append-only lists whose dead entries are dropped later* need a miss for each entry that a sweep checks, and exact totals still need each leaf. By my count that is 7.7 lines for a survivor of a wide book, against 10.
  Without the totals, the first far `fok` would be BUSY for about a second with 10M orders.

## Wrong guesses

- I expected the rounds of misses to dominate. A profile on the idle host fitted 220 ns for a round and 7 ns for a line, so one round less was worth 4%. I did that sum too late.
- I expected small slices to end BUSY at 2M/s. They turned stalls into planned cutoffs. A deep book on a shared core needs 170-240 ns of maintenance a step in such slices, so 2M/s is its capacity and not a light load.
