# The load generator

## Problem

The generator must offer 80M requests/s through the real client library, with cancels that hit live
orders. Zipf 1.1 puts 21% of the traffic on lane 0, and a lane has one writer, so one thread needs
8.4M/s for the open and 17M/s for 80M/s: 59 ns for each request, its response and its recording.

All figures are from a 32-vCPU virtual machine that other builds and benchmarks shared, with a load
average of 20 to 70. They are lower bounds, and differences under 20% are noise.

## First version: the target is missed

| Run | Scheduled | Offered |
|---|---|---|
| One lane on one thread, 18 runs | 40M/s or more | 5.3M to 10.6M/s |
| `overload.toml`, 12 threads, the quietest run | 10, 20, 40, 80M/s | 9.97, 19.9, 37.0, 53.8M/s |

A profile of one saturated thread at 6.5M/s, or 155 ns a request, has no single hot instruction:

| Part | Share |
|---|---|
| Generating: templates 6%, types and rewriting 12%, choosing targets 14%, compaction 1% | 33% |
| Polling and delivering responses, in the client library | 28% |
| Staging, publishing and the fence | 23% |
| Recording callbacks and updating live orders | 5% |
| Schedule, clock, finality, events | 11% |

## What was tried

The generation figures are from a loop without a cluster: batches of 48, two in flight, a quarter applied.

| Change | Effect |
|---|---|
| Draw each field from a random word, and branch on the type | 28 to 49 ns a request. My estimate had been 8. |
| Types in bit masks, and a second pass for cancels | No visible gain in place: 7.5M/s against 8.8M/s. |
| Templates drawn before the run | A limit order costs about 3.5 ns instead of 9.3, but the total stayed near 30 ns. I had blamed the random numbers; the profile blamed the choice of targets. |
| Compact the newest live orders once per batch, not on each cancel | Applying a response: 34 ns before, 24 after. |
| Under load, take targets in turn, without a random first choice | 29.8 to 49.4 ns before, 24.8 to 25.7 after, in three alternating pairs. |
| One store to each slot before the clock read, to own its cache line | 5.3, 9.4, 8.6, 6.8 and 10.6M/s against 8.1, 7.9, 6.9, 7.2 and 7.0. Inconclusive, and not kept. |
| Without `-XX:PerMethodTrapLimit=0` | 6.9 to 8.1M/s against 6.2 to 8.2, with repeated recompilation of the publishing code. The option stays. |

## Second version: both schedules are met

`zipf_1_6.toml` needs 18M/s from lane 0, or 55 ns a request. Its thread took about 100 ns: 32% generating, 29% staging and
publishing, 27% polling and delivering. Three alternating pairs, in the 1.5 s burst of each workload:

| Scheduled | Offered by `008f268` | Offered now | Longest lag before; now |
|---|---|---|---|
| 80M/s, Zipf 1.1 | 73.4, 77.2, 72.9M/s | 80.0M/s in each | 251-639 ms; 11-14 ms |
| 40M/s, Zipf 1.6 | 33.4, 36.9, 35.0M/s | 40.0M/s in each | 258-548 ms; 6-17 ms |

Builds shared the replicas' CPUs and disk, so goodput was 0.01-5.9M/s in these runs and says nothing. There is little
headroom: under a 50 µs bound, with a goodput of 10-14M/s, Zipf 1.6 offered 36.8, 39.1 and 39.6M/s.

Separate runs of a microbenchmark differed by 1.5x, and showed my first change as a loss. So the versions were loaded into
one JVM by separate class loaders, and alternated every 3 ms. Lane 0 sends batches of 48, a stub on the same thread applies a
quarter, and the figures are medians in ns a request, on a busy core.

| Change, cumulative | Generate and offer | Poll and record | Sum |
|---|---|---|---|
| Before | 62.3 | 48.3 | 110.6 |
| `stageBatch`; BUSY read from the saved request, not copied; BUSY recorded in runs; a cancel mask without a branch | 51.8 | 36.8 | 88.7 |
| One comparison for a type conversion; the scan of a BUSY run in a loop of its own | 47.3 | 31.8 | 79.1 |
| Signed distances in the templates; random numbers of uniform targets drawn ahead, to load their entries together | 44.6 | 31.2 | 75.8 |
| `onBusyResponses`; staging and generating split into short loops; a linear congruential generator for the gaps | 42.6 | 26.5 | 69.0 |
| Indexes of uniform targets drawn ahead, with rejection | 39.4 | 25.7 | 65.2 |

With 1 request of 48 applied the sum fell from 89 to 44 ns, and with all applied only from 98 to 84. An applied request thus
costs about 40 ns more than a BUSY one, so a goodput of 20M/s adds about 7% to each of 12 threads.

| What failed | Why |
|---|---|
| Drawing ahead only the random number of a uniform target | The entry count changes before the claim, so the index often fell in another cache line. |
| Extending a BUSY record in place, from `onResponse` | It needed a second tail in the ring to survive a kill, and still cost 4 ns a request. One callback for the run replaced it. |
| `-XX:-UseCompressedOops`; the default trap limits | The ratios between versions did not change, and the noise between JVMs hid any gain. |
| A second thread that generates for lane 0 | Not built. It takes 38% off the writer but adds 32 bytes of transfer a request, for an estimated 50 ns. |

With `-XX:PerMethodTrapLimit=0`, C2 left field loads, null checks and range checks inside the loops, and spilled a long loop's
variables. Short loops over locals avoid most of that.

## Does the generator slow the sequencer?

Threads that stream through memory cut goodput by 20-80% ([rounds](rounds.md)), so I expected the generator to cost some.
**It does not, measurably.** At 40M/s, these streams do not stay in a core's cache:

| Stream | Bytes for each offered request | Source |
|---|---|---|
| Recording, before | 18.1; 10.1 on lane 0 | Measured |
| Recording, now | 14.7; 5.4 on lane 0 | Measured. A faster thread sends smaller batches, each of 32 bytes. |
| Templates | 16, read | From the layout |
| Open results | 64 written and read for each applied request: 19 at 15% applied | From the layout |

A lane's slots, saved requests and timestamps are 113 KB that it reuses. The total is about 2 GB/s over 12 threads.

To measure the effect, throwaway variants took turns in random order every 5 ms of a 4 s run. The replicas' logs were on a
tmpfs, so that the disk did not limit admission. Each cell is the change in the applied rate, which was 5.6-6.7M/s.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 64 more bytes streamed for each request | +0.6% | +0.8% | +2.6% |
| 256 more | -1.3% | +0.7% | +0.2% |
| 250 ns more between the timestamp and the publish | -0.7% | +2.6% | +3.0% |
| 250 ns more before the timestamp | +2.2% | +3.6% | +5.9% |
| Slots written once before the timestamp, to own their lines | +0.6% | +0.5% | +4.5% |
| A lane polls its slots and the notification at most every 6 µs | -2.5% | -3.5% | -3.7% |
| A lane publishes at most every 3 µs | -0.5% | +0.2% | +2.5% |

Five times the footprint costs nothing, and less polling gains nothing, so I did not compact the batch records or the
templates. Whole runs on the tmpfs, alternating, gave 4.79, 4.70 and 5.19M/s before, and 4.83, 5.53 and 7.70M/s after; the host
varies by as much. A slower generator, whose batches are larger, seems to raise goodput by a few percent.

Arrivals are less even than a Poisson flow, in which every batch would have one request:

| Lane | Rate | Mean batch, before | Now | Timestamp to visible, before; now |
|---|---|---|---|---|
| 0, on its own thread | 8.4M/s | 19.9 | 6.0 | 569; 170 ns |
| 5 | 1.4M/s | 8.9 | 6.4 | 434; 297 ns |
| 48 | 0.26M/s | 2.2 | 1.8 | 299; 284 ns |
| All | 40M/s | 4.5 | 2.9 | 306; 211 ns |

A lane that shares a thread publishes every 3-7 µs, or in about every second round. Each visit has three cache-line transfers
and three clock reads. One fence for all of a thread's lanes would shorten that, but it would delay the clock read after the
publish and so move responses from `late_other` to `late_sender_stall`.

## Recordings that filled

In one run the threads waited 7.5 s for recording space, and the analysis ran beside the load. A small lane sends each
request in its own batch and has nearly all applied, so it uses its whole estimate, and that was exactly the 80% at which the
analysis starts. Resends during the preload were not counted either. Both are in the estimate now. The cause is inferred from
the sizes; no later short run had the note. A 14 s run at 40M/s, analyzed as it ran, never waited.

## One process for each lane

49 processes share 12 CPUs on a 32-CPU host. They slept 100 µs between polls, which is 30 rounds. Now each is pinned, and
yields after every duty cycle. The burst of `open.toml`, alternating, with 40.0M/s offered in each run:

| Processes | Goodput | BUSY | Late | Maximum | Observed median |
|---|---|---|---|---|---|
| 49 | 4.91, 5.05, 7.52M/s | 81-88% | 3,407-21,704 | 40-60 µs | 13.6-15.6 µs |
| 2 | 8.09, 5.71, 5.31M/s | 80-87% | 7,492-13,772 | 49-78 µs | 4.2-4.9 µs |

The first attempt took 45 s to start, and the compilers were still busy on the replicas' CPUs in the timed phase. A heap of
96 MB instead of 512 brought the start to 39 s, and using the generator's idle CPUs to 19 s. The warm-up now grows with the count of
processes, and each gets a burst; before, only that of lane 0 did. A host with a CPU for each process was not available: only
the plan for it is tested.

## Keeping the flow meaningful

A live order carries the sequence of the last request that targeted it. It is free again once that
sequence is answered, so a BUSY costs no update. Rejections were 0.2% to 0.5% of the applied requests
in the open and in `overload.toml`.

The venue favours cancels under overload, which drains the book, so each lane converts request types
in proportion to its depth error. The depth stayed between 95,800 and 100,900 of 100,000 through
`overload.toml`, with up to 95% BUSY.

That failed under a fast drift, where the depth fell to 72,400: each extra buy traded with a sell that
the price had run into. Far below the target, such a flow now rests on the trailing side.

## Races after a quiet spell

`race.toml` schedules 80 requests in 20 µs, every 50 ms. At first all lanes of a burst were due at the same instants, which made two waves of 40
requests; they now take turns. A thread that has only polled for 50 ms is also cold. It sent its first request several microseconds late, and the
backlog then followed at once. Each idle lane now generates, stages and discards a request 150 µs before a burst. Three alternating pairs on an otherwise idle host, with 12 threads:

| Four sampled lanes | Cold | Warmed |
|---|---|---|
| Median time from due to published | 2.1-7.6 µs | 1.0-2.7 µs |
| 90th percentile | 5.0-11.0 µs | 2.1-6.0 µs |
| BUSY, with lane format 3 and the old book | 68, 79, 87% | 74, 84, 84% |

So the generator had distorted the arrivals, but was not the cause of the BUSY responses. Shifting a late lane's remaining arrivals would rule out
compression, but would also stretch every burst that the generator cannot keep up with, which makes a workload easier.

## After lane format 3

Without handles, lane 0 of `zipf_1_6.toml` costs its thread about 64 ns a request. The client library has 62% of the samples, or 40 ns: staging 17%,
publishing with its fences and the recording 16%, polling 30%. The same six runs offered 33.6-39.3M/s of the scheduled 40M/s, with at most 7M/s
applied. Both miss their targets, which are 35 ns and the full rate.

## Shorter loops

The loops over a batch still loaded fields and checked indexes for each request. They now use locals and unchecked accesses, and the channel keeps each slot's address instead of its seat.
With the [cheaper checksum](lane-format-3.md), these are the results in the comparison rig, on 14 threads at Zipf 1.6:

| Change | Scheduled | Enqueued before | After |
|---|---|---|---|
| The loops | 40M/s | 38.7M/s | 39.7M/s |
| Two batches between two polls while a lane is behind (not kept) | 50M/s | 46.0M/s | 46.5M/s |

A saturated lane 0 now sends 16.6-18.6M/s, depending on the host, where `zipf_1_6.toml` needs 18M/s. In a profile at 60 ns a request, the library had about 55% of the samples, or 33 ns: staging 16%, publishing 6%, polling and
delivering 28%, and its part of the clock reads. A third of that is the fence and the two cache misses of each batch of 48. So the library meets its 35 ns, and the generator its schedule unless its core is slow.
At Zipf 1.1 the same 14 threads enqueued 79.9M/s of a scheduled 80M/s.
