# The binary protocol, and how a gateway reads the log

## Problem

A remote firm had only FIX, through the one gateway that owned its lane, and only while that gateway's host led. It needs a way in
that survives the loss of any host. The sequencer's half is the bind. This entry has the gateway's half and the client.

## Where results come from

| Option | For | Against |
|---|---|---|
| Everything but first responses from the final log | Makers get no revocation, and the link carries no events | A fill arrives after the quorum flush, the replica's apply and its feed: the FIX gateway measured 1.6-2.3 ms for the last two alone. One paused replica makes every notice late. |
| **Live output from the leader, and the log only for a bind's replay** | The same timing and callbacks as a lane | Two sources must be joined |

The fence joins them. The replay ends at it, live output starts after it, and the gateway holds the live part until the replay is complete. A client
therefore sees one ordered stream, and every failure has the same recovery.

## How the gateway follows the log

None of these was measured against another; the figures are estimates.

| Option | Result |
|---|---|
| A non-voting replica with its own book, as first designed | It receives a few bytes a step, but applies all steps of the local lanes too, needs a snapshot and a book's memory, and starts in seconds. A client that resumes before the gateway's start needs the replicas' feed anyway. |
| A subscription for each bind | No steady cost. But a replica's ring holds 50 ms at 20M steps/s, which is less than a failover, and older steps come from a snapshot, in seconds. 300 binds would scan the ring 300 times. |
| **One steady subscription, with a ring for each firm** | 64 bytes for each record. No book and no disk. The fallback for old steps is the same code with another first step. |

One ring for all firms would let the busiest firm displace the records of the others, and needs links to find a firm's records. A firm's own ring is sorted by step,
so a replay needs no cursor that an overwrite could invalidate. It grows only while its oldest record is younger than a second.

Replays of old steps share a pass, because a replica has only two replay threads. A pass waits 100 ms in all for slow readers, and then goes on without them.

## The protocol

- **No repeating groups.** With fixed messages, the SBE header's `blockLength` frames the stream, and a Python client needs one `struct` format a message. It costs 8 bytes a request.
- **Logon and Bind are separate,** so that the client's spare connections are authenticated, and a failover includes no TLS handshake and no read of a password file.
- **The gateway puts the token on requests,** but only on those that follow that bind's Bound on that connection. It never binds by itself, so a paused gateway's requests have an old token.
- **The client asks for heartbeats.** Unrequested ones every 5 ms would be 60,000 TLS writes a second for 300 idle firms, which is more than one thread made in the prototype.
  A late response alone does not condemn a gateway, because the sequencer can be the late one.
- **A silent gateway gets Unbind, not a close.** If the silence is overload, 300 new handshakes would add to it.

## Speed

`bench --via binary --workload workloads/remote.toml` ran on 20 CPUs of a virtual machine whose other 12 were overloaded, which left two gateway threads and three generator threads for 300 sessions.
A gateway thread spends half its time in the kernel and about a fifth in TLS, so the count of socket calls sets its latency, and the batch in each call its throughput.

The first version read every ready client, and then the link once. That pass took milliseconds, and one read of the link takes at most 64 KiB, so responses queued there: 1.5M/s were applied, at a
round trip of 17-108 ms. The requests of a pass also reached the sequencer as one burst, and exceeded their slack.

Two changes were measured only together: the thread returns to the link after 100 µs of reads and of writes, and a finality notice waits for an idle cycle or for a response to the same firm.

| Three runs each, in turn | First version | With both changes |
|---|---|---|
| Round trip at 100,000/s, p50 | 228, 393, 221 µs | 176, 141, 198 µs |
| The same, p99 | 4, 10, 11 ms | 42, 3, 10 ms |
| Applied in the last phase | 1.51, 1.33, 2.10M/s | 2.20, 2.60, 1.85M/s |
| Round trip in the last phase, p50 | 108, 93, 40 ms | 14, 8, 10 ms |

The third pair reverses the order of the rates, so only the shorter queue is certain. The first pair ran under a profiler.

The targets of 6M/s and 60 µs are missed. Both gateway threads were busy, so the next step is more of them, on a host with CPUs to spare. The log follower took 0.2 µs for each record, which is a whole
CPU at 5M/s. Above that it would fall behind, and binds would be slow; following the compressed blocks would then be the better option after all.

## Tests

`BinarySimulationTest` runs the production client, sessions and log follower on a manual clock, between models of a sequencer and a replica. It compares the callbacks with the log after
failovers, restarts, pauses and throwing callbacks. A sequencer that accepts old tokens is its planted bug.

It has no TLS, and so missed a bug that a model tester found with real load: a client failed on every full TLS record that followed a short one, and again in each replay.
`SSLEngine` reports BUFFER_OVERFLOW from the header of a record that is still incomplete, and I had taken that status for impossible. `TlsStreamTest` failed before the fix.

A benchmark with two cold gateways found [a second one](bugs/abandoned-bind-discards-epochs.md). The simulation had accepted a client that recovers from a protocol error by a new connection, and no longer does.

## Limits

A malformed or rate-limited request is logged without its firm. A lane finds it again by a tag, but a network lane is shared by firms that do not trust each other, so
such a request gets BUSY if its response was lost. Neither changes the book or uses an id up.
