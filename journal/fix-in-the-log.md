# Moving FIX sessions into the log

**State: designed, and only its first step is built.** FIX still uses the gateway's store and local lanes.

## Problem

A FIX session's sequence numbers, ClOrdIDs and reports exist only in one gateway's store. If its host is lost, its firms cannot trade until an operator acts, and a new store
[knows no ClOrdID](bugs/lost-store-reports-false-status.md). Most of the gateway's known issues come from telling an old copy of that store from the latest.

## Design

Each session's *input* goes into the log, as records that sequencers and replicas do not interpret. Every gateway derives the same reports from those records and the steps. A connection is
then only a position in that output, so a firm can log on to any gateway. The gateway that has the connection [binds](network-bind.md) the firm, as a binary client does.

## What is built

The order state took the time from the system: for the ids of lane requests, and for the ExecID and TransactTime of rejections and status reports. `Firm` now takes a UTC clock, which will be the time of the
logged record. `ReportDeterminismTest` shows that equal commands, steps and times give equal report bodies.

## What reading the present code has shown

| Part | Finding | Consequence |
|---|---|---|
| `CommandHandler`, `ResultHandler`, `OrderTable`, `Reports` | They reach storage only through the tables and counters of `Store`. | They can stay, over tables in memory with a checkpoint. |
| `CommandHandler.executeCommand` | It decides a command against final state and the pending requests, and only then has the lane request. | The owner cannot wait for its record to be final before it sends, or a report needs two quorum flushes. So the record must carry the decision: the command with its lane request, or its rejection. Other gateways apply it and do not decide again. |
| `OrderTable` | It retains 1,000,000 ClOrdIDs for each firm, and `SessionStore` as many messages. | That does not fit in memory for 300 firms. The checkpoint needs tables on disk, although they are only a cache and need no flush before a report. |
| QuickFIX/J's `Session` | It assigns MsgSeqNum and SendingTime as it sends, from a clock that is global to the process. | It must go, as designed. `GapBuffer`, `Resender`, `HeartbeatTimer` and `TestRequests` already do most of its work. |
| `FirmClock`, and the state around a reset | Staleness and `ambiguous_cl_ord_id` depend on the connection's monotonic clock and gaps. | They are decisions of the owner, and go into the record. |
| `LogFollower` | It reads the replicas' feed, starts at the present, and runs only while the gateway has clients. | The feed must carry session records, before their block's steps. For FIX the follower starts at its checkpoint and never stops. It still needs no book. |
| `Replay` | It is one firm's records through a fence. | A FIX bind needs no replay of its own: it waits until the follower has passed the fence. |

## Order of the remaining work

1. Session records in blocks, in the link and in the feed.
2. `Store` behind an interface, with a cache that a checkpoint names by step.
3. A session layer that assigns sequence numbers from final records, run in the simulation of the binary protocol.
4. The import of old stores. Then `lanes` become network lanes, and the markers and `LaneLink` go.
