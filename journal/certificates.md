# Certificates: binding one step without showing the block

## Problem

A firm wants proof that its request is final. A signature of the block hash proves that only together with the block, which names
every other firm in it. Signing must not slow the vote.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Sign every vote | 79 µs a signature with Bouncy Castle, 1,016 µs with the JDK, and 3.9 KB or 17 KB of garbage | No. It is on the path of every notice, and the block is still needed. |
| A salted Merkle tree of the steps in each block | About two SHA-256 calls per step on the sequencer; one short HMAC alone takes 0.57 µs, against a budget of 25 ns a step | Not built |
| Sign on request a statement that holds the block hash and the one request | One block decode and 79 µs, on another thread | Chosen |

Faults are crashes, so a replica's word that the block holds the request is as good as its vote. The design costs nothing unless a
certificate is requested. It gives up certificates for pruned steps, and needs three synced replicas at the time of the request.

The result is not in the statement, because deriving it for an old step needs a replay from a snapshot.

## The hash search

At first the block hash was not salted, and I took a search to be impractical. At low rates a block has one step, and a firm with
certificates of the blocks before and after found the hidden request in 3 s.

| Option | Outcome |
|---|---|
| Leave the hash out of the certificate | No. It is what ties a certificate to an auditor's copy of the log. |
| One salt in each epoch-start block | No. A firm's own certificate gives it a later hash, from which the search starts. |
| One secret for each process, repeated in each block | One block shown to an outsider would expose the whole epoch. |
| 16 bytes of SHA-256 of a secret and the header, in each block with steps | Chosen. Two more hash rounds a block, no system call, and a seeded secret in the simulator. |

## A maker's fill

The log holds no trades, so a replica must derive one before it signs. A book for the signing thread would cost a third copy of
the book and an unbounded replay on that thread. The request instead runs as a subscription whose records go to a search, so it
uses the live ring or shares a replay under the same limits as any subscriber. A fill is named by step, firm and order id, which a
lane client knows, and an order trades at most once in a step.

Bouncy Castle verifies in 122 µs. Its first signature takes 222 ms, so it is loaded by the first request rather than at every start.
The stored fixture was written from the field table and signed with OpenSSL, so the test also checks the table and the library.
