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

## Planted bugs

| Change | Caught by |
|---|---|
| The stored resume point is five steps early | `FixFaultTest`: a repeated ExecID in one run, and no progress after the restart in another |
| A replacement without `keep_quantity` | `FixFaultTest`: CumQty 23 for OrderQty 20 |
| One fill is deleted from the client's record | `gateway/interop/compare` |
