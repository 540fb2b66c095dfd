# One pass for all subscribers

## Problem

Each subscription scanned every record of the ring for its own. For 60 firms on a replica that took 644-676 ns a step, so 300 firms on five replicas could follow 1.5M steps/s at most.
Above that they fell out of the ring, and their replays took the CPUs that were left.

## Options

| Option | Result |
|---|---|
| One pass that copies records into a message for each subscriber | A prototype took 65 ns a step for 300 subscribers on one replica, against 3,236 ns. But a subscriber whose socket is full must leave the pass, and then scans for itself. Many do so at once when their host stalls. |
| A queue of positions for each subscriber | The same, when a queue overflows. The busiest firm has a fifth of all records. |
| A chain through the records of each firm | A lane's subscriber must merge the chains of its firms, and a trade is in two chains. |
| One bit for each ring slot and subscriber | Chosen. It cannot overflow, and takes 128 KiB, half as much as the connection's queue. |

The bits are only candidates. `RecordRedactor` still decides about each record, so a wrong bit cannot show a firm another's order, and a bit of an earlier lap costs one check. Positions, the change of rings and the key checks are as before.
A new subscriber scans the records before the pass by itself, 8,192 in a duty cycle, so one that subscribes again and again delays nobody.

## Measurement

`FeedLagBenchmark` ran 300 subscribers on two CPUs, against five replicas on two CPUs each and a tmpfs. The load was the mix of `steady.toml`: 7 s at 2M/s, and then 8 s at what four generator CPUs could offer.
The host's other CPUs ran builds, at a load of 60 to 90. Each row is one run, and the rows were minutes apart. Lags are from the round to the callback, as the range over the seconds of a phase.

| Build | Server thread at 2M/s | p99 at 2M/s | Applied in the second phase | p50 | p99 |
|---|---|---|---|---|---|
| 0.5.0 | 79% of a CPU, and behind | 0.5-5 s, growing | 4.8M/s | 3-11 s, growing | 6-13 s |
| One pass; an interval of 25 µs for each subscriber | 52% | 9-22 ms | 5.2M/s | 8-10 ms | 16-155 ms |
| An interval of 100 µs, the generational book, and a snapshot every 17M steps | 32% | 12-161 ms | 6.6M/s | 0.08-2.7 s | 1-5 s |
| The same for each subscriber beyond the tenth, without those snapshots | Not taken | 14-18 ms | 5.9M/s | 13-16 ms | 0.1-3.9 s, on one replica |

The goal of 50 ms at 10M/s is not shown. The generator could not offer that rate on these CPUs, and in the last run the applier of the busiest firm's replica was saturated already.

## What limits it now

- **The applier.** `ApplierBenchmark` on the log of the third run gave 14-17 ns a step for decoding, 51-64 ns with the book, and 76-93 ns with the records. Beside a busy server thread it took 90 ns or more.
- **Messages.** At 2M/s, most of the server's time went into the writes and tags of small messages, not into records. A longer interval between two passes took its share from 52% to 32%, and added 4 ms to the median.
- **The ring holds 75 ms at 10M/s.** A busy firm that stalls for longer than that and its socket buffers needs a replay from the last snapshot. That replay competes with the applier on equal terms. 81f50a77 ran replays at nice 19, with no measured gain. I took that back when an independent model tester's replay of 21M steps, still at nice 10, did not end within 250 s on an overloaded host.

Building records only for the subscribed firms was not done. It could save at most the 25-29 ns above, and a replica with a fifth of the firms would save less. The applier would also have to keep the
deferred blocks beside the ring, for the next subscriber of another firm, which took 9-15 ns when that was [last measured](feed.md#deferred-records). Its better argument is a ring that lasts five times as long.

## Wrong guesses

- The first run showed seconds of lag at 6M/s, with no thread above 41%. All five replicas shared five CPUs.
- In the next two, the busiest firms fell out of the ring while the replicas were idle enough. The benchmark polled each client once in a loop, and a poll delivers at most 256 KiB.
