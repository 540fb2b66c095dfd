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
- It serves a whole ResendRequest from memory, and queues the messages after a gap without a limit. The gateway passes it a resend in parts
  of 128, and counts the queued messages.

The store is Berkeley DB Java Edition, because it is pure Java and appends only the changed records. Its last release is 18.3.12, which
is a risk; `Store` is the only class that knows it. SQLite and H2's MVStore rewrite a page for each key that a commit touches, and RocksDB
needs a native library. Those three were not measured.

Final results come from the lane client and its resume point. A permanent feed subscription was the first plan, and would have needed
one connection for each lane, a probe of its own to end lost requests, and a wait for the replicas' appliers.

## The total-quantity rule

The first guess was that `replace` with `keep_quantity` implements it. It does only if the total stays the same. From a total of 100 to
80, with a fill of 30 in flight, it rests min(80, 70), and the order can trade 100. So a lower total is a `reduce` by the difference, and
a higher one is a `cancel` and then a new order. The second step waits until the first is final: otherwise a failover could revoke the
cancel and apply the new order, and both would rest.

The price is that a rejected second step leaves the order reduced or canceled. A `replace` that takes a signed change of quantity would
make every case one step. It needs a new order type or a fifth flag in the block format, and was left out.

## BUSY

A commit releases a batch of requests, which is a burst that a round may shed. So each firm has one unanswered request, which is
repeated under the same id after BUSY. At 2,000 requests/s on separate machines, a lane client without retries had 18% BUSY or
refused, and FIX sessions 1 to 13 of 20,000.

## Speed

With the serial collector and a 64 MB young generation, 5,000 requests/s caused six pauses a second, of 36 ms each, on a loaded host.
Three changes followed together, and were not measured apart: ZGC, one write for each key and commit, and no values in the store's
cache. The commit still takes over half of the session thread's samples. A request writes about ten records. The next step would be a
flush that overlaps the next duty cycle, and one record for each commit. [The manual](../docs/fix.md#rate-and-latency) has the figures.

## Planted bugs

| Change | Caught by |
|---|---|
| The stored resume point is five steps early | `FixFaultTest`: a repeated ExecID in one run, and no progress after the restart in another |
| A replacement without `keep_quantity` | `FixFaultTest`: CumQty 23 for OrderQty 20 |
| One fill is deleted from the client's record | `gateway/interop/compare` |
