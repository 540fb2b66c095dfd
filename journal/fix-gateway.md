# FIX gateway

## Problem

A FIX gateway has two logs that must agree: the session's messages, and the venue's steps. If it sends a fill and crashes before it
records its position in the venue's log, the fill is repeated; in the other order it is lost. A request that reaches the lane before
its ClOrdID is stored cannot be reported at all.

## One transaction

| Option | Outcome |
|---|---|
| QuickFIX/J's acceptor and file store, and a second file for orders | Not built. There is no atomic commit across the two, and a durable file store flushes for each message of each session. |
| One store for everything, committed once for each duty cycle, with output held until then | Chosen. It costs two flushes for each order. |

So QuickFIX/J supplies the session protocol, the parser and the dictionary, but not the sockets. Reading its source gave three more reasons:

- It acts on ResetSeqNumFlag before it calls the application, so a Logon with a wrong password could erase a session.
- Its decoder buffers a body of any length.
- It serves a whole ResendRequest from memory, and queues the messages after a gap without a limit. The gateway does both itself.

The store is Berkeley DB Java Edition, because it is pure Java and appends only the changed records. Its last release is 18.3.12, which
is a risk; `Store` is the only class that knows it. SQLite and H2's MVStore rewrite a page for each key that a commit touches, and RocksDB
needs a native library. Those three were not measured.

[Reports and isolation](fix-reports.md) has the later decisions on final results, replacements, the close and the session thread.

## BUSY

A commit releases a batch of requests, which is a burst that a round may shed. So each firm has one unanswered request, which is
repeated under the same id after BUSY. At 2,000 requests/s on separate machines, a lane client without retries had 18% BUSY or
refused, and FIX sessions 1 to 13 of 20,000.

## Speed

With the serial collector and a 64 MB young generation, 5,000 requests/s caused six pauses a second, of 36 ms each, on a loaded host.
Three changes followed together, and were not measured apart: ZGC, one write for each key and commit, and no values in the store's
cache. The commit still takes over half of the session thread's samples. A request writes about ten records. One record for each
commit would be the next step. [The manual](../docs/fix.md#rate-and-latency) has the figures.

## On separate machines, with release 0.2.0

These figures are from `gateway/interop/run`'s load program, with its 300 sessions on a 4-CPU machine. The gateway shared four CPUs of an 8-CPU host with
the network tunnel and the sequencer's background threads, and each replica had its own 2-CPU machine. All were AMD EPYC virtual
machines on shared hosts, whose speed varies by a factor of two. A round trip took 3.5 ms, and a flush on the gateway's disk 2.8 ms.
The load is open loop: 60% new orders, and 20% each replacements and cancels. Each run lasted 10-25 s.

| Requests/s offered | New order to its final report, p50 | p99 | Added to the lane's p50 |
|---|---|---|---|
| 200, two runs | 18-26 ms | 34-44 ms | 13-21 ms |
| 2,000, three runs | 29-47 ms | 77-280 ms | 24-42 ms |
| 5,000, two runs | 92-113 ms | 265-908 ms | 87-108 ms |
| 10,000, one run | 7,500/s were answered, and the rest queued for seconds | | |

On the same machines, a lane client had its finality notice after 5.2 ms (p99 12 ms) at 2,000 requests/s. The gateway adds
the firm's round trip and two flushes, each after a wait for the flush before it. One thread bounds the rate; more gateways, on
other lanes, each have their own. In the first 20 s of a new process, 3,000 requests/s queued for seconds.

In a run of 55 s at 2,000 requests/s, the gateway and then the only sequencer were killed and restarted. All sessions had logged
on again 11 s after the first kill. Each request had one answer, 11% of them `busy`, and no message failed validation. The 382,456
executions of that run and of the five before it equalled `novara trades` for every firm.

## Planted bugs

| Change | Caught by |
|---|---|
| The stored resume point is five steps early | `FixFaultTest`: a repeated ExecID in one run, and no progress after the restart in another |
| A replacement without `keep_quantity` | `FixFaultTest`: CumQty 23 for OrderQty 20 |
| One fill is deleted from the client's record | `gateway/interop/compare` |
