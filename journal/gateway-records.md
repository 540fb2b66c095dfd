# Gateway records

## The problem

A FIX session survives its gateway only if its state is in the log ([FIX in the log](fix-in-the-log.md)). So a gateway must append bytes that the book never sees. A report may
leave only when those bytes and the order's step are both final, and it should wait for one flush of a quorum, not for two. The round thread must not pay for any of it.

## Where a record goes

**In blocks without steps.** This was the first design. But every position in the system is a step: subscriptions, progress, snapshots, resume points and the check for a restored log. A
record between two steps would have needed a second coordinate in all of them, and a finality notice that says more than a step.

**Attached to its request's step.** A reader would then get a request and its outcome together. But the encoder would have to match steps with records by firm and id, and a rate-limited step has
neither. Or it would wait for the ingress thread to learn the step, and a preempted ingress thread would then stall the lanes' log.

**With the first step of the next block, whoever sent it.** We chose this. The encoder takes its steps first and then all records, and a request enters its lane only after its records are queued, so
nothing is matched and nobody waits. A record that no step follows within 125 µs gets a `no_op` control. Under load no such step is logged. A position stays a step.

Only a block with records has the new version 3. The stored fixtures, the bytes for each step and the logs of venues without FIX are unchanged.

## Limits

We planned a token bucket for the total rate. It was not needed: all queues together fit in one block's 64 KiB, and a block is sealed once a millisecond. Each firm has a window of 16 KiB, and the
firms take turns of one record, so a flooding firm delays another by at most one block.

## The feed

A record travels as chunks in the ring of 64-byte feed records, so replays, archives and the change of replicas needed no new code. The indexes of a step's events are part of trade ids, and could not
move. Only the gateways' filter therefore adds 65,536 to them in its positions.

One thing did change. The ring took a step's own record as proof that it had the whole step. With chunks before that record, the oldest ones could have been overwritten. It now requires an intact record of an
earlier step.

## Where a new gateway starts

Without a cache it would read the log from step 1, also in a venue that has never had a FIX session. The fence of a session that may write records is marked, and the book stores the first such step of each lane.

## The import

Old stores are imported at the gateway's start, so an upgrade has no further command. The import is repeatable because it reads the same log that it writes: a firm is complete when its last commit is final.

- The steps that the store had not reported go into the import, up to the step of its first commit. From that step on, every cache queues the firm's steps. The first commit is one small record, so that this step is known early.
- We opened the store read-only at first, to leave it untouched. Berkeley DB then treats a torn last commit as corruption, and three ported tests failed. It is now opened as the old release opened it.

## The gateway's lane in a default cluster

Release 0.5.0 let local programs use that lane until the first Logon, and the documented `bench --config` relies on it. We considered switching a lane from its file to private memory at the first bind. That needs a lane lock in
the ingress thread, and rules for two hosts that disagree. Instead a lane is always local or network. `order` goes through the gateway, and `bench` offers the same total rate on the other lanes.

## Account and ClOrdID in `trades`

They are in the commit that precedes the order, which can be long before the requested range. Reading from the first FIX session on would make a daily report replay the whole history. The command instead
reads back only for an order that it does not know, eight times further each time. The id of a FIX order is its time, so other programs' orders end that search early.

## Checks

`simulate --records` checks the prefix, the fences and the order before steps against the final log. Its seeds find each of three planted bugs: a request that does not wait for its record, records that survive
their epoch, and a missing `no_op`.
