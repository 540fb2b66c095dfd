# Where a client starts, and what it knows after a restart

## Problem

Three faults, each reproduced on release 0.1.0 with real processes, 300 fills and a deleted lane directory:

| Trial | 0.1.0 | Now |
|---|---|---|
| The taker's client opens while the sequencers start | All 300 fills again, as new events | No event, and a gap of steps 1 to 301 |
| The maker's client, stopped before the fills, opens without its state file | Nothing, and CONNECTED | The gap; with a resume step, the fills |
| A client knows step 306, and a backup of step 301 is restored | No error; it goes on at step 312 | An error that names step 301 |

## The start of a new client

`FinalityPublisher` stores the epochs before the final step, and the client read the record in between. That order is needed,
and it is not the only way to an old position: a starting sequencer also publishes that of a replica that was cut off. The cause
is that a client took a true but old position for the present. A seat now stamps its record while it serves, or while three synced
replicas hear the sequencer of its last final epoch.

Without a state file, the first two trials look alike to the client. One expects no exception, and the other no silence.

| Option | Verdict |
|---|---|
| A default state file on a disk | Rejected. Write-back stalls stores, and after a power loss the file is up to 30 s old, so old fills come again. |
| Replay from step 1 | Rejected: that is the first fault. |
| The venue logs each lane's position | Rejected: a step for each acknowledgement. |
| `onEventGap`, which logs a warning by default in this one case | Release 0.2.0 had it, so that a program that only sends orders survives a reboot. Wrong: a firm that missed a fill saw CONNECTED and a log line. |
| `onEventGap`, which throws by default, and a resume step | Chosen. It throws until it is overridden or a step is named, so a supervisor's restart does not hide it. The rings prove many lanes to be without events, and those get no gap. |

## What a state file must not claim

Each cursor was checked against the callbacks that had returned when it is stored. Three claimed too much.

| Claim | Fix | Rejected |
|---|---|---|
| A resume step moved the event position in the file, but the replay of requests was only in memory. A client that closed before its first poll hid 10 of 10 requests. | The next step to replay is in the cursor block, so it commits with the position. | A word outside the block: a kill between the two stores leaves half a resume. |
| `getResumePoint` was after a gap that had not been reported. | It is at or before the gap. | |
| After a power loss, an old file implies that no later request was sent. | A new boot id starts a recovery, which replays the lane's steps that the file does not know. It costs one probe. | Refusing the file: a killed client could no longer move to another host. A flag for a clean close: it needs a flush at each open and close. |

## Events lost with a lane file

A zeroed tail looked like a ring without events, a zeroed entry like the end of the epoch, and a detached lane like an idle one.

| Option | Verdict |
|---|---|
| Each lane's tail in the read-only finality file | Rejected: it shows every firm which lanes trade. |
| Only checks in the reader | Not enough: a detached lane's file is intact, and stale. |
| Only a report by the sequencer | Not enough: inotify comes after the hole, and a step can become final in between. |
| Distrust the ring until the next epoch | Rejected: fills would come only when final, perhaps for the rest of the day. |
| Both checks; after a repair the writer laps the ring and repeats its start marker | Chosen. Damage becomes a lap, which the client already handles. |

## Telling two histories apart

Comparing (epoch, first step) fails in the commonest restore: a backup of the close, after which the lost morning and the
restored one both start the next epoch at the same step and block. So an epoch has an id.

| Id | Verdict |
|---|---|
| Epoch numbers from the clock | Rejected: a restore cannot be told from a restart, so every restart would jump, and a wrong clock repeats one. |
| The hash of the epoch-start block | Rejected: the history is sent to the replicas before that block exists. |
| A hash of the granters' boot ids | Chosen. An epoch is granted twice only by replicas that restarted. It needs no clock and no new source of randomness. |

Storing only the last epoch would give an upper bound of the common step, not the step: a backup can hold steps that were
revoked later. `ClientStartTest` has that case. The state file keeps 4,096 epochs, in 64 KiB.

## The tracker

| Question | Chosen | Rejected, and why |
|---|---|---|
| Position after a restart | A checkpoint, and the feed from there | A position in the replicas' book: version 1 snapshots have none, and every trade would pay for it. |
| Orders after a restart | A query, once a probe is final | Orders in the checkpoint: results and events become final at different paces, so a busy lane has no consistent cut. Positions need only events, which have one. |
| Responses, events and revocations in any order | Quantity differences, kept until their outcome | Rebuilding from the final state after each revocation: it needs a second copy of every order. |

`LaneTrackerRandomTest` compares orders, positions and every checkpoint with the log, through kills, reboots, failovers and
listeners that throw.

| Planted bug | Caught by |
|---|---|
| Every heartbeat calls its record current | `ClientStartScenarioTest`, once the sequencer first reaches a replica that was cut off. Two versions with restarted replicas missed it: I had assumed that those report an old final step, and they report none. |
| Epoch ids without the boot ids | `ClientRebootTest` |
| A replay ends before its probe | `ClientStartTest`, `LaneTrackerRandomTest` |
| Events apply to an order that was queried after them | `LaneTrackerRandomTest` |
| A checkpoint includes the fills of its own step | `LaneTrackerRandomTest` |
| The depth book treats all pages as of the last step | `DepthBookTest` |

## A cancel behind a BUSY order

The retrier had one queue, so a cancel waited behind an order under a penalty, and expired with it. A cancel has the higher id, so
once it is applied, the orders before it are duplicates.

| Option | Verdict |
|---|---|
| Give the passed orders new ids | Rejected: the firm names its orders by those ids, also in the cancel. |
| Send the cancel first, and end every waiting order | Rejected: on an idle venue, three orders and a cancel would lose orders that nothing refused. |
| Withdraw a waiting target, and answer the cancel locally | Rejected: a response without a step. |
| Send the waiting orders and the cancel back to back; end an order only if it gets BUSY and is passed | Chosen. Cancels still go one at a time, or one could pass another. |

## The cause of BUSY

A cause in each response would cost a store for each shed request, which is what makes overload collapse. The client derives it
when asked, from the last round's cause, the decision's seat and that seat's heartbeat. It can therefore be that of a later round.

## The depth book

One snapshot of all levels of a full book would take hundreds of megabytes on a replica, at a firm's request. It is read in pages by price. Each page has
its own step, and an update counts only if it is later than the page of its price.

## A test that failed once under load

The output of the failure of `ClientProgramsTest` was not kept, so these are the causes that could be reproduced.

| Cause | Evidence | Fix |
|---|---|---|
| The test pauses five replicas and expects the next order to be revoked. `kill` returns before SIGSTOP has stopped the threads, so a replica could still store the order. | With 16 busy loops on 8 shared CPUs, a paused replica stored it in 1 of 296 trials; after the fix, in 0 of 381. A first count by `flushed_step` found none, because that counter follows the write. | `LocalCluster.pause` waits until every thread is stopped. |
| The same cause, injected: SIGSTOP is sent 100 ms late, and the sequencer is killed 50 ms late. | Without the wait the test fails with no revocation, and with it passes, in one run each. The late signal alone did not fail it, because the kill came before the block was stored. | `ChildProcessTest` keeps a process from taking the signal, and checks the wait. |
| The test stalls after the pause. The sequencer then admits nothing, so the order is BUSY until the timeout. | An injected stall of 3 s failed the test even with the first fix; one of 300 ms did not. | After a BUSY the test resumes the replicas and pauses them again. It then passed with that stall. |
| The example maker had no quotes within two minutes. | 2 of 3 runs, with three clusters on two CPUs, where each process had about 5% of a CPU. Meanwhile the test made five handshakes in a tight loop. | The loop waits 50 ms. That load was not run again. |
