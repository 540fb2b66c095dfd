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
| `onEventGap`, which throws by default | Rejected: every program that only sends orders would fail after a reboot. |
| `onEventGap`, which logs a warning by default in this one case, and a resume step | Chosen. The rings prove many lanes to be without events, and those get no gap. |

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

## The cause of BUSY

A cause in each response would cost a store for each shed request, which is what makes overload collapse. The client derives it
when asked, from the last round's cause, the decision's seat and that seat's heartbeat. It can therefore be that of a later round.

## The depth book

One snapshot of all levels of a full book would take hundreds of megabytes on a replica, at a firm's request. It is read in pages by price. Each page has
its own step, and an update counts only if it is later than the page of its price.
