# Failover time

## Problem

The limit after a kill is 50 ms, and the goal is 10 ms. No election may happen in fault-free load, so the heartbeat
timeout cannot be that short. It is 50 ms.

## A wrong guess

I expected the replicas to see the killed sequencer's connections close at once. They did not: failover took as long as the
timeout. Linux frees a process's memory before it closes its files, and a sequencer has about 1 GB.

## Changes

- **A standby on the same lanes watches the active process.** When the heartbeat in the lane directory is 0.5 ms overdue, it
  reads `/proc/PID/stat`, whose flags show an exit from its start. It then skips the pre-vote. The first version parsed the
  file into strings, which was 99% of a standby's allocation on a busy host; it now reads into one buffer.
- **`ElectionWarmUp`** runs 300 elections in memory before a sequencer is ready. Without it, and without a first log message at
  start-up, 8-9 ms passed between the detection and the candidacy on a busy host. With both it is 0.2-0.3 ms on a quiet one.
- **Log messages are formatted on another thread.**
- **The adopted log is fetched from the granter that has it**, not from the standby's last source, which may be paused.

## Measurement

`steady.toml` cut to 1.5 s, `--fault kill:sequencer@1000`, a quiet 32-CPU machine, variants in turn. I did not measure the
first two changes apart.

| Variant | `failover_ms` |
|---|---|
| Timeout and connection close only, no warm-up | 62.0, 54.0, 58.8 |
| Both changes | 13.3, 8.5, 11.5 |
| Both changes, `pause:sequencer` (one run) | 66.7 |

In the two runs with a trace, the grants and confirmations took 2.0-2.5 ms, and fetching the adopted tail 2.8-5.6 ms. The
remaining 3.6-7.8 ms are the detection, and the epoch-start block's flush.

## The timeline of a takeover

The winner logs when each stage ended. Two waits were avoidable:

| Wait | Change |
|---|---|
| The unfinalized tail was fetched and applied after the election: 2.8-5.6 ms. | The candidate fetches and applies it during the election. Its own log already took part in the adoption, so the winner keeps those blocks; a loser may have to rebuild its book. The model has the new case. In most takeovers with real processes, nothing was left to fetch after the confirmation. |
| A standby waited 12.5 ms for each dead one before it. | See [leader-placement.md](leader-placement.md). |

What remains is the detection (0.5-0.75 ms by design), two flushes and four round trips: grant, confirmation, join and epoch start. Admitting requests before the
epoch start is final would hide the last two. That came [later](#admitting-before-the-epoch-start-is-final).

Six kills at 200,000 requests/s, with the replicas on six CPUs that builds also used, took 14-23 ms. The confirmation was complete after 2.2-5.1 ms,
the joins 4.1-9.5 ms later, and the epoch start 3.0-6.1 ms after that. Timers in both processes put those two stages on the replicas' side.
Compiling the replicas' untaken branches (`-XX:PerMethodTrapLimit=0`), as three of the six runs did, changed nothing. One later takeover in another
run took 8.0 ms.

## A paused sequencer

| Rule for a standby on the same lanes | Result |
|---|---|
| Neither the heartbeat nor the round thread's cycle count moves for 20 ms | With builds on the pinned CPUs, it suspected a healthy sequencer twice in ten seconds, and once replaced it. |
| No heartbeat, and `/proc` shows the replication thread stopped for 10 ms or asleep for 20 ms | Up to three needless elections in a run of 3 s, at a load average of 22. Samples of `/proc` showed the spinning thread in a futex for up to 55 ms, without a safepoint. The likely cause is a JVM lock whose holder, a compiler thread, gets no CPU. |
| The same, but the round thread must sleep too | Chosen. A thread that waits for a CPU, a disk or a lock is left to the replicas' timeout. |

Only a standby that is ready acts on a pause. Before that rule, two sequencers that were both warming up replaced each other, probably during
garbage collections.

The guards' decisions cannot tell a starved sequencer from a paused one either. A standby on another host has only the timeout.

## Repeated kills

`scripts/kill-sequencers`, with real processes. Every run had `history_ok` and no unanswered request.

| Runs | Kills | Load | Revoked | `failover_ms` |
|---|---|---|---|---|
| 20 of one kill | 20 | 5M/s (14), 40M/s (6) | 463-32,266 each | 7.1-19.7 |
| 2 of one kill, three replicas paused for 200 ms around it | 2 | 40M/s | 0 | 123, 149 |
| 3 of 30 kills, 5 s apart, sleeping threads on 8 CPUs; one with paused replicas | 90 | 0.3M/s | 6,916-8,380 each | 20 at best, up to 3,830 |
| 5 of 10-35 kills, 4-5 s apart; two with paused replicas | 100 | 1-40M/s | 0-15,022 each | up to 9,157 |
| 2 of 10 kills, 5 s apart | 20 | 5M/s | 2,987, 10,747 | up to 4,147 and 9,517 |

I meant the last two rows as a test of failover time, and chose the interval wrongly. A spinning sequencer needs about
6.5 s to restart under load, so most of those kills hit a cluster whose other sequencer was still starting, some hit a
sequencer that was not active, and almost nothing was applied. They test recovery from a crash during recovery instead.
The script now waits 10 s. In the third row the time grows through each run, probably because a restarted standby replays
the whole log: the first snapshot comes after 200M steps.

## A standby on another host

It learned of a kill only when the kernel closed the sockets, 40-70 ms later.

| Option | Result |
|---|---|
| A guard connects with the sequencer's identity after the exit, which closes the old connection | Two more round trips and a cold handshake. Not built. |
| A datagram from the guard to the standby | One hop fewer, but a new port and a second way to authenticate. Not built. |
| A guard keeps connections open, and reports the epoch that has exited | Chosen. The replica closes that connection, which the election rules already allow at any time, so the Spin model is unchanged. |

The monitor signs in with its sequencer's key under a role of its own, so an existing cluster needs no new key. It polls `/proc` instead of the heartbeat,
because a guard must not map files that a client can truncate.

With the report alone, the first two failovers of a cluster took 25-37 ms and later ones 14-15 ms. A log of class loads and deoptimizations
showed why: a replica linked two lambdas when the first connection closed, for 3 ms, and deoptimized at the pre-vote and at the epoch start.
Compiling untaken branches gave 24 and 24 ms, against 26 and 37 ms in turn. Both lambdas are now linked earlier, one by the [replicas' warm-up](replica-scheduling.md#a-warm-up-for-replicas).

The first append now follows the join without a vote between them. That saves one round trip of four: between hosts, the epoch start was final about 1.8 ms (0.1-4.3) after the
joins instead of 3.0-3.9 ms. The confirmation cannot overlap the join, because a join truncates.

## One host, at the peak

`bench` at 40M/s offered with `kill:sequencer`, on 32 CPUs. Each kill is the first of a new cluster.

| Runs | `failover_ms` |
|---|---|
| `60d0d57`, six in turn with the next row | 16.4, 18.0, 18.5, 19.2, 29.2, 34.1 |
| The early append and the replicas' warm-up | 7.2, 9.3, 10.0, 12.8, 16.5, 27.3 |
| The same, 20 runs on another host | Median 9.98; 6.7-22.9 |

In a median run the grants take 1.7 ms, the confirmations 0.3 ms, the joins 1.7 ms and the epoch start 1.8 ms. The other 4 ms are the signal,
the detection and the first response. In four of the five runs above 13 ms the virtual CPUs had waited over a second for the host.

## A rebuild in the gap

Failovers of 433-630 ms had been seen after a partition, in which the new leader rebuilt its book. I could not reproduce one: nine partitions of `60d0d57`
or an early build on one host and between two took 52-75 ms. The logs of one host showed a way to it. A partitioned sequencer that lost its lanes stood again at once, with
the higher epoch, and discarded its book as a candidate. Had it won after the partition, it would have rebuilt in the gap. Now it waits for pre-votes, and any winner
without a book resigns if another sequencer can serve.

A later reading of the code found another way. A sequencer that had discarded its log reported its book's old step until the round thread had
emptied the book. It then looked ready, and could get a handover. The step now counts as 0 from the offer of a snapshot until it is loaded. No run has shown that
handover.

`PartitionedLeaderTest` covers the standby's side: 243 distributions of two unfinalized blocks over the replicas, each with five sets of late granters. None
rebuilds, and all five sets fail if the winner's own log takes no part in the adoption. A rebuild remains possible after two faults: a candidate that
fetched ahead loses, and the winner's epoch start reaches a replica before it fails too. In three partitions between hosts, one with two replicas on the
leader's side, the standby took over in 15-20 ms from its candidacy. The old leader rebuilt twice, and got the lead back only afterwards.

## Admitting before the epoch start is final

A temporary trace of every frame, with each thread's CPU time, gave this for 21 ms between hosts: four round trips of 2-4.5 ms, two flushes, 1-2 ms to
see the exit, and 4-6 ms of CPU time on the standby. I had taken the slow joins for the replicas' time, but 3.3 ms passed between the last confirmation and
the first write.

| Change | Evidence | Kept |
|---|---|---|
| `-XX:-UseTypeSpeculation` | The trap limits of 0 do not cover speculation: four deoptimizations in a standby's takeover, and one in a replica's. With the flag and without a queue for the encoder's start, the 3.3 ms were 1.6-1.8 ms. The whole failover showed no gain from it alone. | Yes |
| The early append goes to late granters too | Only the first three granters got it, so the slowest of those three decided. Not timed alone. | Yes |
| Admit once the epoch start is appended | It hides the last round trip and flush, and the first cold rounds overlap them. Those steps are revoked if the epoch fails, like any unfinalized step. An incarnation's first epoch [must still wait](audit.md#fifth-audit-the-scenarios-at-40ms-and-on-separate-machines). | Yes |
| Format log messages 30 ms later | 18.8 and 19.9 ms, against 13.2, 18.1 and 20.4 ms | No |
| A standing election request, which a replica grants when its sequencer exits | It would save one more round trip, but moves the order of the standbys into the replicas. | Not built |

Eight kills of each build in turn, four in each direction. A client on the standby's host offered a request every 50 µs, and the hosts' clocks were
compared just before each kill.

| Build | First applied response, ms | Median | Median until it is final |
|---|---|---|---|
| `852a6b0` | 17.7, 18.2, 19.8, 19.9, 23.7, 24.7, 27.7, 30.1 | 21.8 | 24.7 |
| `3e91358` | 11.8, 14.9, 15.6, 15.6, 16.4, 16.5, 19.1, 23.8 | 16.0 | 19.8 |

No election rule changed. Of about 50,000 simulator seeds one failed, through the checker: a disk from another restore joined, and its three empty final
blocks were taken as this cluster's, although no quorum had them. The checker now adds such blocks only once the cluster has extended them.

## Allocation for each status

The selection of an incarnation ran streams for each of 400 statuses a second, on the thread whose garbage stops the rounds. It now runs only after a change.

## An outage that the benchmark caused

After a pause the outage was 21-29 ms, against 19-21 ms for 0.5.0, and single runs had 63, 72 and 200 ms. The takeover itself took 3-7 ms in all of them. Time marks in every process showed that
`bench` started its clock, and then linked the downcall of `kill(2)`. That took 188 ms in the worst run, on CPUs that it shares with the replicas, and the sequencer served meanwhile. A kill had a delay of 31 ms in the same run.
So there was no regression in the product that I could find, and the earlier figures of `failover_ms` on one host are too high by an unknown amount. The call is now linked when a process starts, and the clock is read just before it.

The wait for a stopped process was half of what remained. It is now 3 ms instead of 10 ms: nothing stops a process by accident, and a frozen or starved one keeps its longer limits.

| Part of an outage in the open, in ms | Two kills | Four pauses |
|---|---|---|
| Until the heartbeat is 0.5 ms overdue. A pause starts only when one thread of the process gets a CPU. | 0.9-1.0 | 0.9-3.6 |
| Until the candidacy | 0.2 | 2.8-3.1 |
| Grants, with one flush | 1.0-1.2 | 1.3-2.1, in three |
| Confirmations, the adopted tail and the first response | 0.8 | 2.1-6.8, in three |
| `failover_ms` | 3.1, 3.1 | 8.4, 9.1, 14.8, 687 |

In the pause of 687 ms, the flushes of all replicas had stalled for 950 ms. That is the time after which the kernel runs a normal thread behind a real-time one. That build's limiter
still had the priority of the threads that it limits, which is the likely cause. In the one of 14.8 ms, the fetch of two blocks took 5 ms, and I did not find why.
A later run without the marks had 14.4, 8.8 and 7.6 ms after pauses, and 3.0 ms after a kill. In the slowest, the first of its cluster, the grants and confirmations took 7.5 ms. A kill at 3M/s beside prunes took 10.7 ms.

## A restart with 10M orders

At 1.6M steps/s, a killed sequencer could take over again after about 13 s. It had no useful snapshot, and replayed 36M steps. The goal of 4 s is out of reach for this design, as the parts show. They were timed on one thread:

| Part | Seconds |
|---|---|
| The copy of the book for a snapshot, mostly page faults | 1.8 |
| Encoding the orders; the firms' lists | 2.7; 3.1 |
| Writing 275 MB in paced chunks, by calculation | 5.4 |
| Loading it | 1.8 |
| Applying 10M steps | 2.0 |

Any snapshot is thus 13 s old when it is complete, and each second of a load of 2M/s costs 0.4 s of replay. A raw image of the book's memory would avoid the encoding and the load, but is three times as large, and its offsets could not be checked.

One part was avoidable. The replicas take their snapshots in turns, 12 s apart, and a standby took that of whichever replica it asked, which is up to 60 s old. The status now has the snapshot's step, and a starting standby moves to the newest one.
Waiting for all statuses before the first request would have delayed every start while a replica is down. That change has a test, but was not measured in a whole run, which needs more than a minute of load.

A snapshot's paced writes now overlap its encoding, which by the table above saves up to 5 s of its age. No run has shown that gain. In one restart at 1.6M requests/s, 18 s after the book was filled, the sequencer loaded no snapshot,
probably because none with enough steps was complete. It replayed 52M steps, and could take over after 14.1 s, at 3.3% steal time.

## Restarts just after the open

On 32 otherwise idle CPUs, the sequencer was killed 1 s after the burst of `open.toml`, with 100,000 orders and 5M requests/s. A replica was wiped 4 s later. The times count from 100 ms after the fault, when `bench` is due to start the new process.

| Run | Outage | First snapshot | Can take over | The wiped replica opens its directory | It votes |
|---|---|---|---|---|---|
| 1 | 6.5 ms | 3.5 s | 4.7 s | 2.1 s | 3.5 s |
| 2 | 4.7 ms | 3.0 s | 4.4 s | 2.4 s | 3.6 s |
| 3 | 3.8 ms | 2.1 s | 4.8 s | 2.1 s | 2.9 s |

The goals are 1.5 s and 3 s. Half or more of each time passes before the process fetches anything. It starts on the eight CPUs that five busy replicas share. A replica loads 3,800 classes, and has no ahead-of-time cache as a sequencer has.
