# Lane grants are steps in the log

## Problem

A grant was a file in one host's key directory. Model testers found four consequences on 0.5.0:

- A gateway and `firm add` ignored another host's grant, whose user then read a FIX firm's orders.
- After a key directory was replaced by a copy without the grant's file, a second user was granted a lane that the first could still read and write.
- `lane revoke` on a second host revoked the key of the lane's next user ([two failed attempts](bugs/lane-transfer-host-by-host.md)).
- After a deletion of the shared-memory files, `lane revoke` succeeded and the user kept trading.

Two earlier fixes had worked around the missing shared record: `firmN.pending` files, and a `firm add` that the operator repeated on each host with `--checked-hosts`.

## Options

None of these has a cost on the serving path, so they were compared by reasoning.

| Option | Result |
|---|---|
| One owner for each lane, ended by the first `lane revoke` | Rejected. The lane could go to a new user while the former one still has the files on a second host, and trades as the new firms after a failover. |
| One owner for each lane and sequencer, set unconditionally | Rejected. Two commands would each have to write, read back and undo. |
| Each grant's firms in the log | Rejected. It needs a step for each firm. The log only has to know that a `firm add` was checked against the current user's grant. |
| **One word for each lane: a hash of the user's name, and a bit for each sequencer whose host has the grant** | Chosen. The book rejects a second user, so the check is atomic. |

The hash is of the name because user ids differ between hosts. A host is identified by its sequencers' indexes, because a replacement host has another address.

`add_firm` carries the name hash of the local grant that lists the firm, or 0. The book rejects it on a lane of another user. A delayed `firm add` thus cannot pass a later grant, and
both workarounds are deleted. Old logs have no grant steps, so they replay unchanged. `lane grant` checks the lane's firms before its step, so that a usual refusal logs no grant, and again after it.

The order of the commands' parts keeps one invariant: the log names every host on which the user may have access. A grant is logged before any file is opened, and its end after all are closed.

## Stored grants

The file stays, because it holds the user's id and firms. A start [opens the lane only after the log has confirmed it](bugs/old-key-directory-opens-lane.md). At each start, a sequencer logs any grant of its host that the log lacks. That one mechanism covers 0.5.0's grants and a restore that lost the step.

**A wrong first version** logged every file. A test's file of an unknown user, which no start applies, then blocked its lane for three later tests. Only a grant whose user has the stored id is logged now.

**A wrong second version** logged the file of an old copy of the key directory too, which gave a revoked lane back to its user. A model tester found that by reading. The end of a grant always revokes the lane's key, so a file
that the log lacks is now discarded if its directory's key is revoked. A step number in the file was rejected: a control step has no room for it, and 0.5.0's files lack one.

## Deleted shared memory

The command found a sequencer through its counters file, and took a missing file for a stopped process. It now also searches `/proc` for a process that maps the deleted counters file and a deleted file of the lane.
The replicas' reports were rejected as the source, because they omit a paused sequencer that can lead later.

## Limits

- A host that has not started since the upgrade has not logged its grants.
- Two hosts of 0.5.0 could give one lane to two user names. The second host to start closes the lane and logs an error.

## Tests

`RemoteGrantsTest`, `GrantedFirmsTest`, `LaneOwnershipTest`, `IsolationCommandsTest`, and the reference book of `OrderBookPropertyTest`. `laneRevokeSparesTheKeyOfAnotherHostsNewUser` was an expected failure.
