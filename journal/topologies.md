# Topologies of the first-response path

## Problem

Under a 20 µs bound, one round thread applied 97 requests in a round of 11.2 µs, and only about half of that time was
the book. The target was 20M/s. **It is missed:** the best design applies 17-19M/s in one process and 10-14M/s in the
cluster. Under the 5 µs bound, no design beat the single thread reliably.

## Method

The host changes a figure by a factor of two within minutes, and builds ran beside most runs. So the designs were
compared in one process, with real lanes, guards and book, but no replication. They take turns every 27 ms on the same
book, at 40M requests/s offered from 12 threads. Figures are applied steps in M/s. Compare only within a column.

## Designs

| Design | 20 µs, three runs | 50 µs | 10 µs | 5 µs, three runs |
|---|---|---|---|---|
| One thread | 7.5, 12.8, 8.9 | 7.4 | 8.9 | 6.4, 5.3, 4.9 |
| **Ingress and egress threads** | **11.8, 18.9, 13.6** | **12.3** | 8.0; tuned 9.1 | 0.5 (one run) |
| One thread for ingress and egress | 11.9, 17.0, 12.4 | 12.1 | 7.7; tuned 7.6 | tuned 4.8, 5.8, 0.7 |
| Ingress thread only | 8.0, 12.6, 9.0 | 8.9 | | 0.4 (one run) |
| Egress thread only | 7.0, 12.3, 8.3 | 8.5 | | |
| The three stages on one thread | 6.9, 12.7, 8.0 | | | |
| Next tails loaded with this round's slots | 7.0, 12.2, 7.9 | | | 3.1, 2.3, 2.3 |
| Tags in the slots instead of tails | 6.0, 11.8, 7.4 | | | 3.2, 2.5, 2.1 |

The second to sixth rows are the agents of `RoundPipeline` (commit `6611115`), assigned to threads in different ways.
The last two are commit `256b32f`, which the next commit removes. With the faster book and loops that followed, two runs
at 20 µs gave 10.7 and 9.3 for one thread, 18.8 and 16.9 with both threads, and 18.1 and 16.2 with one for both.

- **Either thread alone gains little.** The pipeline halves the length of a round, so the fixed costs that stay on the
  round thread count twice.
- **Tight bounds.** A request passes three more transfers and waits in two more stages. At 5 µs, rounds shrink to 8-9
  requests or fewer, and the guards answer 33,000-149,000 times a second. One run beat the single thread by 9%, and the
  next collapsed. I suspect the host's placement of the two CPUs, but did not measure it.
- **Overlapped sweep.** It saves one miss of 0.3-0.4 µs, but a request waits three rounds instead of two. The prototype
  has a fixed round length, tuned over five values, and selects twice, which costs about 0.15 µs at 20 µs.
- **Tags.** Without a tail, a lane cannot be shed by cursor, so the prototype estimates the backlog from the lane's rate.
  At 5 µs only 6 of 49 probes hit an open request, and probing takes 1.25 µs a round: more than tails and slots together.
  Perfect estimates would therefore not win either. It was measured with clients that store the header last.

## The pipeline's iterations

| Version, at 20 µs | Result | One thread |
|---|---|---|
| The round thread commits, and the egress thread only writes responses | 4.0-6.4 | 8.5-8.9 |
| The egress thread commits. The book runs up to four rounds ahead, and replays won rounds after a loss. | 9.0 | 9.2 |
| The same, committing at once without rollback: incorrect, to bound the gain of partial commits | 12.8 | 9.2 |
| One uncommitted round; the next is prefetched during the commit | 11.1 | 6.7 |

I expected that the book must run ahead of the commit, with partial commits or replay. But prefetching is a third of the
book's time, changes nothing, and lasts about as long as the egress stage. That needs no new undo logic.

| Change | Gain |
|---|---|
| Prefetching during the commit | 6-15% |
| Keeping those staged steps across the commit | 5-8% |
| One store to each shared buffer line before the copy | 6-9%; the copy fell from 1.9 to 0.9-1.1 µs |
| One store to each slot before its result exists | 8% with two threads, none with one |
| Rounds of a third or more of the bound instead of 1/3.5 | -4 to -17% |

Stores that miss do not overlap unless the loop does nothing else. The first cluster runs applied 0.06 and 0.5M/s. The
probable cause was an estimate that moved the cutoff past the next sweep, which starved its own samples. Predictions are
now capped and decay, and it has not recurred.

## In the cluster

The flow of `open.toml` at 40M/s for 2 s, in alternating runs, all with `history_ok`. At 20 µs the sequencer was killed
after 1.8 s. Builds shared the replicas' CPUs, so 46,000-832,000 notices were late in each run.

| Bound | Rounds | Goodput, M/s | BUSY | Late responses | Maximum | `failover_ms` |
|---|---|---|---|---|---|---|
| 10 µs | One thread | 8.4, 7.6 | 78-80% | 4,817-17,456 | 57-65 µs | |
| 10 µs | Pipelined | 9.5, 8.3 | 75-78% | 2,935-4,809 | 46-70 µs | |
| 20 µs | One thread | 10.1, 9.2, 9.0 | 73-76% | 597-2,308 | 42-191 µs | 12-23 |
| 20 µs | Pipelined | 12.8, 10.3, 13.9 | 64-72% | 1,098-2,068 | 62-213 µs | 12-15 |
| 50 µs | One thread | 8.8, 7.4 | 78-80% | 531,492-596,073 | 109-134 µs | |
| 50 µs | Pipelined | 12.4, 11.7 | 68-69% | 448,694-725,696 | 103-178 µs | |

In these runs no sequencer thread shared a CPU with a build. In earlier ones at 20 µs, one sequencer's threads did.
There `sweep.toml` at three times its rate gave 9.7M/s against 7.0M/s, and the open was less clear:
11.9, 10.8 and 8.7 against 8.3, 9.7 and 8.6; 6.8 and 8.2 against 8.0 and 7.6 while finality closed admission; and four
runs of 2.6-7.8 without a control.

**The standby is the next limit.** It decodes (14-25 ns a step) and applies (51-71 ns) on one thread, which is 10-15M/s.
The first pipeline outran it by up to 10M steps in 2 s, and failovers took 27-456 ms. Builds on the standby's CPUs
contributed to that. The pipeline now pauses while the standby lags by 100,000 steps. Not built: decoding on the standby's
idle encoder thread, which would raise the limit by about a quarter.

## Choice

The pipeline runs if a sequencer has CPUs for it, which `bench` gives it from 20 µs on. It starts only under load, because
it doubles the transfers of a lone request, and it returns everything unusual to the round engine, so long orders,
disconnect cancels and handovers are written once. The cost is one or two CPUs, and about 1 µs of median response time
under overload.
