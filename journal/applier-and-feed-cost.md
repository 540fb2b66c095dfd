# What the applier and the feed server spend

## Problem

With 300 subscribers, the busiest replica fell behind from about 6M steps/s, although its book alone applies 30M/s. Its busiest subscriber then left the ring, and the replay took the rest of the two CPUs.

## The applier

`ApplierBenchmark` on a log of 22.5M steps from the open, in blocks of 2,900 steps. The figures are ns a step on an idle CPU, in the second and third pass.

| Version | Decoding | With the book | Counting trades too | With records |
|---|---|---|---|---|
| A listener's call for each step | 13.9, 13.5 | 43.7, 42.4 | 51.1, 50.3 | 74.1, 73.8 |
| The same, with huge pages for all memory | 12.3, 12.9 | 38.7, 41.2 | 46.9, 48.4 | 65.0, 68.3 |
| One call for each batch | 13.1, 13.2 | 42.8, 43.5 | 42.6, 43.1 | 58.8, 60.0 |

The call for each step copied that step's events, wound the book's step count back, and had a branch for the removed side. The batch form walks the events once, and loads all removed prices in a loop of their own.
A replay applied batches of one step, each with the fixed cost of a batch. It now uses the same form, with up to 256 steps. That was not timed.

I had expected the ring's stores to be most of the 31 ns. They are about 16 ns, and huge pages save about 4 of those.

## The server

One thread applied that log, and served 60 firms, the busiest among them, after every 45,000 steps. They got 0.31 records a step. Encryption and the socket are left out; in a real replica they take about as long again.

| Version | Dispatch | Copying into messages |
|---|---|---|
| Before | 13.5, 13.1 | 24.7, 23.7 |
| Forced inlining, a dense array of headers, a dummy set for unread firms, one copy for a record, and a prefetch inside the search | 12.2 | 25.2 |
| Select the read records without a branch, and list the candidates before the prefetch | 7.7, 8.8 | 15.2, 17.2 |

The second row was five plausible changes without a gain. A sampling profile then showed two lines. The update of a set's word took most of the dispatch, probably because the CPU mispredicts which earlier store it depends on.
And the prefetch overlapped nothing, because the search around it mispredicts a branch for nearly every record. The last row keeps the second row's changes except the dummy set, so their own gains are unknown.

In a real replica, `perf` showed even `FeedRecordRing.getWord` as a function of its own. C2 compiles the server's loops while they find no records, and inlines no call that they have not reached. The replicas' trap limits of 0 then prevent
the recompilation that would repair this. `MinInlineFrequencyRatio=0` changed nothing, and explicit `inline` commands did.

## The ring

A subscriber that leaves the ring needs a replay from the last snapshot, which a loaded replica cannot finish. The ring held 0.1 s at 8M/s, and a snapshot alone stops the applier for 30-70 ms. It now has four times the records.
The applier could instead wait for a subscriber that is still reading. But one subscriber of all steps would then set the pace of every feed and snapshot.

## Whole runs

`FeedLagBenchmark` with 300 subscribers on two CPUs, and five replicas on two CPUs each and a tmpfs. The load was 7 s at 2M/s, and then 6 s at what four generator CPUs could offer. Builds kept the host's other 12 CPUs at a load of about 100.
The steal time was about 0.1%, but the CPUs' speed varied by half between runs. At 2M/s every run had a p50 of 9 ms and a p99 of 11-16 ms. The lags are the range over the seconds of the second phase.

| Build | Offered | p50, ms | p99, ms | Replays |
|---|---|---|---|---|
| Batches | 7.9M/s | 12-372 | 47-2,816 | Yes |
| The same | 7.8M/s | 11-716 | 16-2,789 | Yes |
| With `MinInlineFrequencyRatio=0` | 7.6M/s | 10-13 | 14-1,040 | Yes |
| With inlining, the array of headers and the first prefetch | 7.5M/s | 10-13 | 20-1,343 | Yes |
| The final server, and the larger ring; a slow period, in which the applier took 110 ns a step | 6.4M/s | 11-23 | 36-325 | None in the profile |
| The same, with lazy links in the book | 7.6M/s | 11 | 18-197 | Not profiled |

So the lag no longer grows at 7.6M/s, but the goal of 50 ms at 10M/s is not shown: the generator could not offer that rate beside the subscribers.

## 40M steps/s

| Stage | Measured | Carries 40M/s |
|---|---|---|
| Encoding without fills, replication and five flushes (`ReplicationBenchmark`, six runs without zeroed files) | 40.0, 39.9, 39.5, 39.9, 38.2 and 35.4M/s, with a finality p99 of 5.4, 3.5, 4.1, 4.7, 13.4 and 6.1 ms | Only just |
| The encoder with fills (`EncoderBenchmark`, one run) | 36 ns a step; 29-40 from p10 to p90. A quarter is the copy from the step queue, and a half the columns. | No; an earlier run on a quiet host had 23-25 ns |
| A standby's decoder | 13-17 ns | Yes |
| A standby's book | 29-38 ns | No |
| A replica's applier without records | 43-60 ns | No. It lags in a burst, and its replica still votes. |

Decoding on a second thread would bring a replica to the book's rate. I did not build it, because the book alone misses 25 ns, and the round applies about 10M/s.

## 10M steps/s on an idle host

`FeedLagBenchmark` ran on 32 otherwise idle CPUs (AMD EPYC), with two for each replica, one disk, and the applier at the normal priority. A response bound of 50 µs let the round apply nearly all of 10.5M requests/s, for 6 s after 4 s at 2M/s.

| Steal time | p99 at 2M/s, once settled | On-time goodput | Delivered | p99 in the sixth second |
|---|---|---|---|---|
| 4.4% | 23-37 ms | 8.5M/s | 4.4-6.5M/s | 2.3 s |
| 0.1% | 13 ms | 9.9M/s | 6.4-7.2M/s | 2.0 s |

The goal of 50 ms is missed. In the second run, each replica's two CPUs were saturated: 67-82% of one for the applier, 47-73% for the server, about 40% for the voter and the flushes, and the rest for C2 and replays. The subscribers' two threads were at 90-95% too,
so they may be a limit of their own. Subscribers that left the ring were up to 7 s behind.

On a loaded Intel host, the ring's stores were the applier's largest part, at over a fifth. Two guesses about them failed:

| Guess | Result |
|---|---|
| The write position shares a cache line with fields that the server reads | With padding, the stores took 3.4 times as long as the decoding of values, against 3.6 times before. Not kept. |
| The stores wait for their lines one after another | Loading a batch's lines first gave 23-29 ns a record, against 24-30 ns, in turns. Not kept. |

So a record costs what that host needs to write 72 bytes to memory, and only fewer or smaller records would help. Building records only for the subscribed firms is the next option.

On that Intel host, three runs of `EncoderBenchmark` took 38, 43 and 46 ns a step, and `ReplicationBenchmark` made 25.3-26.2M of 40M steps/s final, with a p99 of 7-22 ms. So neither carries 40M steps/s there.
