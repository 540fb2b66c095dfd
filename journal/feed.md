# Feed: results from any position

## Problem

The log holds inputs only. A subscriber needs results and fills, so every position needs a book in the state before it. A slow
reader must cost nobody anything, and after an overload many lanes refill gaps at nearly the same step.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Store results in the log | A record has 56 bytes, against about 3 for the input. |
| A scratch book per subscriber | 110 bytes per order of capacity, times 49 lanes, and every refill starts at a snapshot up to 200M steps back. |
| Serve from the applier's thread | Each reader takes time from the replica's own book. |
| A ring of recent records, and a few shared replays behind it | Chosen |

The applier overwrites the ring without waiting, and a reader validates after copying. A position is (step, record index), not an
offset in a ring, so the same rule moves a subscriber between rings and between replicas, also inside a sweep.

A shared replay runs at the pace of its fastest reader. Pacing by the slowest needs a timeout, during which one reader holds up the
others. Rings are off the heap, because a collection that copied one would stall the voter.

## Cost of the ring

CPU time per step on 7.8M steps of `open.toml`, on a machine at a load of 20 to 30, in alternating passes:

| Run | Decode and book | Recording every step | Skipping the ring in a backlog |
|---|---|---|---|
| 1 | 112, 111, 96 ns | 130, 130, 97 ns | 117, 116, 109 ns |
| 2 | 87, 110, 105 ns | 102, 122, 131 ns | 112, 117, 116 ns |

Recording adds about 17 ns. The applier first skipped it while it had no subscriber and a backlog longer than the ring, since those records
would be overwritten unread. That gained 4-11% in four of six passes; in the other two the host's speed changed between the
measurements and it lost 10-12%. Recording only while somebody subscribes was rejected: the first refill would always need a replay.

The ring's pages were first touched lazily, which showed as growth of the process under load. They are now touched at the start.

## Deferred records

Five local appliers each wrote 56 bytes a record through a ring that usually nobody read. To see what that costs the sequencer,
one run of 9 s at 40M/s switched all appliers every 50 ms, with builds on the replicas' CPUs. Each mode had 25 to 28 windows;
the standard error of a mean is about 0.08M/s.

| Appliers | Steps flushed per second, at two replicas |
|---|---|
| Recording | 3.19M, 3.25M |
| Applying without records | 3.30-3.42M, 3.29-3.43M |
| Paused | 3.46M, 3.43M |

So the appliers cost the sequencer about 7% at that rate, and the ring perhaps half of it. Its traffic grows with goodput.

| Option | Outcome |
|---|---|
| Non-temporal stores | Java has none. |
| Keep results only, and let a replayer join them with the log | Not built. A recent position could wait for a slot behind a long replay, and the results would need a seqlock. |
| Keep each compressed block with its results, and let the applier write the records for the first subscriber | Chosen. One thread uses the queue, and the server and its scheduler are unchanged. It replaces the skip during a backlog. |

A deferred step takes its 3 to 4 compressed bytes, a tag of 2, and 4 or 8 more if it traded or removed something. An event takes
34. Blocks below 64 steps are recorded at once, because their headers would outweigh the records.

I expected the applier's time to fall by the ring's 17 ns. At first it did not fall at all: most of that time was a mispredicted
branch for the removed price, and bounds checks. The table has ns a step above decoding and the book, in three passes each, on
32.9M steps in blocks of 1,560, at a load of 30 to 60. Variants alternate within a pass; rows were measured minutes apart.

| Version | Records | Deferred |
|---|---|---|
| First | 20, 21, 23 | 21, 24, 24 |
| The removed price without a branch | 23, 28, 26 (a slower host: decoding and book 103, not 90) | 17, 22, 21 |
| Unchecked stores for a step's result | 17, 19, 20 | 9, 13, 15 |

The price is 30 to 47 ms for the first subscriber after a busy period. The gain in goodput was not measured separately.

## Where a replica's time goes

`perf` on one replica for 5 s at a goodput of 6.1M/s, early in a run.

| Thread | Share | Of which |
|---|---|---|
| Applier | 44% | Book 25, decoding 8, the loop that reports results 5, copies and checksums 1.4 |
| C2 | 36% | Once in a process's life, 2.5 s in all |
| Flush | 11% | Kernel 9 |
| Voter | 7% | Kernel 5. A replica checks CRC32C and the chain's links, and computes no SHA-256. |
| Replayers and queries | 0.1% | 3.1% while they woke every 2 ms; the server now signals them |

Two JVM settings were tried once each in sleeping mode, and not kept. `dontinline` for the network, consensus and storage packages
left C2 at 2.5 s. `Tier4InvocationThreshold=1000000` with `Tier4CompileThreshold=300000` gave 1.2 s, but only postpones the rest,
and that run had the worst finality of the four (p99 24 ms against 6 to 11 ms, on a loaded host). Decoding on a second thread was
not tried: it would move 32 bytes a step between cores.

## Bugs that tests found

- A replay of a pruned position failed before its subscriber had joined it, so the server started another without end and the client
  never saw the error. Subscribers now join when the replay is created.
- With one bit changed, an event with record index 0 was accepted in place of its step, and the client skipped that step. The client
  now checks the kind against the index.

## Not measured

Whether a snapshot shows in the finality maximum. Chunks are paced (256 KiB every 5 ms) and replicas are staggered, but the machine's
own flush stalls of 19-28 ms were larger than the effect to look for.

## Planted bugs

Eight were planted in one build: no check of the handshake proof, no check for a duplicate signer, a wrong copy at the end of the
send ring, a late invalidation in the record ring, unhidden order ids, serving before the replica is synced, applying flushed
instead of final blocks, and resuming at the start of a step. 17 tests failed, among them the test written for each of the eight.
