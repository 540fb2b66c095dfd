# Lane format 3 and its round

## Problem

Release 0.5.0 applied 7-10M/s of 40M/s. A prototype of a new round with the [generational book](generational-book.md) applied 1.5-1.7 times as much. It had no epochs, seats, slack, permits
or fairness, an 8-bit checksum, and a timestamp that wrapped after 137 s. The aim was to keep its gain with all of these.

**That failed.** Alone, the product's round applies about as much as 0.5.0 with AVX-512. It applies a tenth less without AVX-512, and did so in a whole cluster too. What the change did give is a format without handles, with stronger checksums, and a header-only C library.

[A later entry](round-instructions.md) replaced the request's checksum and removed the vector checks.

All figures are from a shared 32-vCPU AMD EPYC virtual machine with AVX-512, while builds loaded 12 of its CPUs. Unless they name `bench`, they are of `scripts/compare-rounds` at 40M/s offered, with
25-30 turns of 40 ms for each variant and no replication. Equal variants differ by up to 4%, so compare only within a row, and take smaller differences for noise.

## The format

| Choice | Reason | Rejected |
|---|---|---|
| A slot starts with the book's step record | One 32-byte copy stages a request. | Slots of 32 or 16 bytes with separate responses: 0.88-0.93 in the prototype |
| A full timestamp, a 24-bit tag and a 63-bit checksum in the rest of the line | The whole line is loaded anyway. Without the tag, a round could apply a slot's next request twice. | The prototype's header with ticks and 8 bits. Its scalar round with wide slots applied 0.95 of that. |
| The checksum is a polynomial with one multiplier, and is required | Scalar and vector code use the same Horner steps, and a new timestamp is one multiplication. A change of one word is missed with a chance of 2^-63. The cases for clients without checksums are gone. | 32-bit lanes: one 64-bit store that flips two sign bits would cancel out. |
| Slots in bit-reversed order | No prefetcher takes the lines that the other side is about to write. Linear order was 0.95 in the prototype. | |
| 5 stamps in the tail word, and 64 cancel flags in a second word | The flags are read only for a lane above its share. 48 bytes of the line stay free. | 8 flags in the tail word: a cancel behind 8 orders was shed. |
| The slack is a floating-point field of 16 bits | Its scale was in the word that the checksum now fills. It is exact to 1 in 2,048. | |
| Rings of 256 slots at a bound of 5 µs | 8.08 against 7.95M/s, and 9.08 against 8.52M/s. It lowers a documented limit, so wider bounds keep 1,024. | A narrow ring with a wide one for overflow would keep the limit, but doubles the rings of each seat. |

A new responder replaces a lane directory of an earlier format as it does after a reboot, unless a sequencer still holds a seat there.

## Each change

| Change | Before | After | 0.5.0 in the same run |
|---|---|---|---|
| Format 3 and the prototype's planner, on the old book without handles | | 4.99M/s | 7.67M/s |
| Vector selection and checks, on that book | 4.99 | 6.13 | 7.67 |
| The same, on the generational book | 6.38 | 7.95 | 8.41 |
| Stamps count only up to the first expired one | 35% of the listed requests had expired | 10% | |
| List positions computed with the counts | 11.08 | 11.11 | 9.94 |
| Cost samples weighted by their round's size | 8.56, with 5.7% of the rounds lost | 8.78, 5.8% | 8.67, 1.2% |
| A margin that rises with each lost round, steady at 1 loss in 32 | 8.78, 5.8% | 9.12, 3.1% | 8.67 |
| The same, steady at 1 in 100 (not kept) | 8.78, 5.8% | 8.51, 1.6% | 8.67 |

The reference ran with the JVM options of the new code. In the first three rows it lacked its own book's inlining directives, so it is too low there.
These had no effect beyond the noise: a reserve of 150 or 600 ns, a list of twice the capacity, a fixed cost of 8 to 28 steps, a tighter budget for takers, a visibility of 200 ns, and a
limit on each lane's demand of 2 to 100. Limits of 8, 20 and 64 also took turns of 10 ms in one `bench` run, and each applied 9.0M/s.

A quiet lane's older stamps have wrapped, and half of them look open. Counting all open stamps, as format 2 did behind a separate test of the newest, therefore listed expired requests.
The planner's flaw showed on a manual clock in `FloodTest`: the empty rounds after a loss lowered the cost estimate, and every third round was lost.

## Vectors through the public API

The prototype called the JDK's internal intrinsics, because the public API allocated. **The cause is `-XX:-UseTypeSpeculation`.** These are the bytes that 4,000 warm-up rounds allocate once compilation has ended:

| JVM options | Allocated |
|---|---|
| Those of 0.5.0 | 93 MB |
| Without the trap limits of 0, which were the first guess | 13 MB |
| With type speculation | 0 |
| With it, and `-XX:PerMethodSpecTrapLimit=0` | 108 MB |
| Without it, and each loaded vector cast to its exact class | 112 MB |

So speculation is on again. It was off for [four deoptimizations in a takeover](failover.md), which had no measurable effect on a whole failover. With it, one `bench` run at 5M/s had an outage of 6.7 ms after a kill of the sequencer.
An incubating module also makes the JVM print a warning, and keeps the module graph out of the ahead-of-time cache.

Vector code that is not compiled loses every round, and a sequencer can take over before its warm-up has ended. So the scalar code is complete, and the warm-up turns the vector code on only after a pass that allocated
nothing. Each vector method runs in every round and is never inlined, so no rare path or deoptimized caller can leave it interpreted. `RoundVectorsTest` compares both forms on damaged and malformed requests.

## Where the time goes

A round of 29 steps, in ns, without the timers' own clock reads:

| Tails | Count, select | Slots | Check, copy | The book's batch | Responses | Compare-and-set | After the commit |
|---|---|---|---|---|---|---|---|
| 320 | 240 | 305 | 150 | 1,420 | 100 | 105 | about 400 |

The batch is 236 to decode, 173 to probe, 70 to scan, 326 of cache misses, 197 to unlink, 188 to link and 231 to apply. The prototype's took 1,120 for 41 steps: 27 against 49 ns a step.
With an arrival rate λ, a deadline C, a fixed time F and s for each step, a round has λ(C - F) / (1 + λs) steps. For C = 3,900, F = 1,650 and s = 42 that is 34 steps and 9.7M/s, and s = 25 would give 14M/s.
So the gap is mostly the features that the prototype's book lacked, and no setting of the planner closes it. The old book was bound by latency and did half its work after the commit. The new one is bound by
instructions, and these virtual CPUs share their cores. Whole cores on one die would shorten both those passes and the three rounds of misses.

## Whole runs

One run each of `bench --workload workloads/open.toml` on 20 CPUs, where the generators offered only 29-33M/s: 0.5.0 had a goodput of 11.1M/s, and the final code, with all limits on, 9.9M/s.
`workloads/race.toml` had 58% BUSY with the final code, which is worse than the 38% of 0.5.0.

On the idle Zen 3 host of the next section, whole runs lose more than the rig does. Five alternating pairs of `29db8688` gave 5.93, 5.86, 6.24, 4.38 and 5.58M/s, against 6.21, 8.14, 8.62, 8.08 and 6.65M/s for 0.5.0.
That is 0.72 in the medians, where the rig gives 0.91. Three pairs before the 256-bit sweep and the smaller rings gave 4.4, 4.7 and 7.4M/s against 6.6, 6.1 and 8.3M/s. Four pairs of `c9a6b3f2`, with 3-23% steal time, gave 5.9, 0.02, 3.2 and 3.5M/s against
6.5, 0.004, 6.8 and 6.2M/s. The cause of the difference from the rig is not isolated.

My first guess, the limits that `bench` now checks, was wrong: four pairs of `41ed81be` gave 5.5, 4.1, 5.7 and 8.5M/s without them, and 5.4, 5.3, 8.0 and 8.3M/s with them.
Those runs' timelines show **two levels, about 4.4 and 9M/s,** which alternate within one burst. These are the means of eleven consecutive parts of three bursts:

| Run | M/s |
|---|---|
| 1 | 7.8, 8.0, 8.1, 6.7, 4.4, 4.4, 4.5, 4.3, 4.3, 4.6, 4.4 |
| 2 | 4.7, 3.9, 4.6, 5.7, 9.0, 6.9, 4.5, 4.2, 5.2, 5.7, 4.5 |
| 6 | 4.2, 4.8, 9.3, 9.1, 8.3, 8.1, 7.6, 9.1, 9.1, 8.7, 9.2 |

The likely cause is a busy second hardware thread on the round's core. That cost the previous round [a third](cpu-exchange.md), and would cost a round that is bound by instructions more. It is not verified, and
neither is whether `CpuExchange` finds a free core in these runs. If it is right, choosing among more CPUs is the largest gain within reach.

Three pairs with `--bound-us 20` met a contended host, with 17%, 14% and 2% steal time. They gave 0.05, 0.60 and 5.8M/s against 0.00006, 0.78 and 6.1M/s for 0.5.0, and show no gain.

## Without AVX-512

An idle 32-CPU host with Zen 3 has only AVX2, 32 KB of first-level and 512 KB of second-level cache. The prototype applies nothing there. One run of `scripts/compare-rounds`:

| Variant | Applied at 40M/s | BUSY at 5M/s |
|---|---|---|
| 0.5.0 | 6.29M/s | 16% |
| Scalar round | 5.05M/s | 21% |
| With a sweep in 256-bit vectors | 5.42M/s | 16% |
| With that, and rings of 256 slots | 5.70M/s | 14% |
| With that, and rings of 128 slots | 5.58M/s | |

An earlier run there, of the scalar round, found no gain from a nursery of 8,192 orders, from losing 1 round in 12 instead of 32, or from a book without firm lists. Losing 1 in 128 cost 10%, and 1 in 512 cost 60%.
The sweep's code serves both vector widths. The checks of the slots stay scalar with AVX2, which has no 64-bit multiplication; that was not measured.

A demand limit of 16 and a reserve of 600 ns lost 7% there. A round of 20 steps took these ns, each with a clock read: tails 400, count 205, select 195, slots and checks 560, the book's batch 1,200, responses 135,
compare-and-set 105, notification 100, queue 300, the book's commit 460, and the rest 285.

## Wrong guesses

- Staging in the step queue gains 2% in the prototype, so the records stay in the book.
- The step queue seemed to take 500-880 ns in a whole cluster, and four ways of writing it changed nothing. Two timers sat in the dry run, and reported its times.
- **Dry runs did not fix races.** They now have four requests, and run the code of the queue and the commit. `workloads/race.toml` still had 45% BUSY, against 38% for 0.5.0, in one `bench` run each.
  The generator is cold too: with 0.5.0 it saw half of its responses after more than 22 µs. The shares of the two sides were not separated.

## Later results

The shared core was [confirmed](cpu-exchange.md#between-sequencers) as the cause of the two levels. With the exchange between sequencers, [lazy links](lazy-links.md) and [fewer instructions](round-instructions.md), whole runs on Zen 3 gave these
medians at 40M/s offered:

| Commit | Workload | Pairs | Steal time | This code | 0.5.0 | Ratio |
|---|---|---|---|---|---|---|
| `4d7fb6ec` | `open` | 3 | Under 0.5% | 7.99M/s | 7.79M/s | 1.03 |
| `4d7fb6ec` | `rising_load` | 3 | Under 0.1% | 9.47M/s | 7.97M/s | 1.19 |
| `8dc280a8` | `open` | 5 | 0.8-6.7% | 7.32M/s | 5.54M/s | 1.32 |
| `8dc280a8` | `rising_load` | 3 | Under 0.8% | 8.70M/s | 8.13M/s | 1.07 |

The aim of 2 is missed, and so is 1.5. The spread between these rows is the hosts', so the gain is about 1.15, with an uncertainty as large as the gain.
