# Isolation: keys that can be revoked, and a feed that shows only effects

## Problem

Keys belonged to lanes, so the six firms of a lane read each other's orders. No key could be revoked. The feed hid firms and ids, but
showed rejected and unfilled requests with their limits. The metrics port counted requests by lane, which attributes a step in a quiet
book. A lane was given away with `setfacl` commands that every reboot undid.

## Firm keys

| Option | Cost | Outcome |
|---|---|---|
| An X25519 pair for each firm in `public.keys` | 232 µs for each of up to 4,096 firms at a replica's start, or in a handshake that a stranger can trigger. Each new firm needs a new file on five hosts. | No |
| The operator derives five pair keys for a firm from its own pair keys | One HMAC in the handshake. Replicas store nothing, and existing key directories work unchanged. | Chosen |

The price is that the operator's and the replicas' keys cannot be replaced without issuing every firm's key again, so no command does
it. The operator could already read everything, so knowing the firms' keys gives it nothing.

## Revocation

| Option | Outcome |
|---|---|
| A list in each replica's key directory | No. A replica that was down, wiped or restored accepts the old key. |
| The same list, pushed to a quorum and merged between peers | Not built. It is a second replication protocol, with its own rules for an empty disk. |
| A control step. A key names the step that revoked its predecessor. | Chosen. Logs and snapshots carry it, and a replica that lacks the step also lacks every later record. |

A replica accepts only the key whose step equals the book's. My first rule was "at least", to let a lagging replica accept a new key. But a
restore reuses step numbers, and a key from the lost history could then not be revoked until the log had passed it. A key from a step
that is not applied yet gets NOT_SYNCED instead.

Two details came from reading the code. Votes are signed from the disk without the applier, so they now wait for the applied step. The limit
of 16 connections is for each key, not each principal, or a revoked key could have closed the connections of its successor.

## The feed

| Option | Outcome |
|---|---|
| Omit other firms' steps, and add a record kind for level changes | No. A client could not check for gaps by step number, and the ring would hold a second record for most steps. |
| Rewrite each step into the plain limit, cancel or replace with the same effect | Chosen. Positions stay the same under every key, and the ring is unchanged. |

The records lacked two facts. A cancel or replace did not name its target's side, which is now bit 31 of the removed price. A long order
rests only in its completion, which now has the side and price. Showing the price in the step would have revealed the limit of a sweep that
never rests. A completion without a resting quantity is omitted, or an unfilled `fok` with a long check would be recognizable.

## Lane grants

A group for each lane needs root, and a file has only one group, while `control` is read by the users of all lanes. So grants use access
control lists. `setfacl` is missing from minimal images, and the sequencer must apply the lists itself after a reboot, so it calls
`setxattr`. Grants are files rather than steps, because user ids belong to a host and change no result.

The kernel does not take back a mapping. `lane revoke` therefore cannot detach a running process, and says so.
