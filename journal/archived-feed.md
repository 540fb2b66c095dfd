# Serving pruned steps

## Problem

After halt, snapshot, prune and a restart, release 0.2.0 stranded three programs with "no replica serves step N": a new firm's
`TradingSession`, which replayed from step 1; a bot that had read all its fills, but stopped before the last step; and a gateway that
was stopped during a fill. The advice to prune only once the firms have read their fills could not be followed: an idle firm's
position also falls behind, and the venue cannot see it.

## Options

| Option | Verdict |
|---|---|
| Prune only up to the slowest client | Rejected: the venue does not know the clients' positions, and one retired bot would stop pruning for good. |
| Positions, or each firm's last event step, in the book | Rejected: every trade pays for it, and the gateway needs the fill itself. |
| A replay reads the archive | Chosen. It is the same replay with another source of blocks. |

- `trades --directory` opens the head of every archived segment. A replay follows the links back only to its own first block, so its
  start-up grows with the age of its step, not with the archive.
- A prune kept one snapshot, the oldest, so a bot that stopped a minute before the close would have replayed the whole day. It now
  archives all that are left, whose count is logarithmic in the day's length.
- An archive can hold files of a history that a restore replaced. Snapshots and blocks are checked against the log's epoch history,
  and blocks against the hash chain.
- A defect in the archive ends only the replay, and the client asks the next replica. Reported as log damage, it would have
  emptied a healthy replica.

## Where a new session starts

| Option | Verdict |
|---|---|
| Step 1, from the archive | Right, but its time grows with the venue's age, and it fails once old files are deleted. |
| The present, if the firm's last id is 0 | Wrong after `firm reset-ids`: the position would silently be 0. |
| The step of `firm add` | Not enough: the firms of the cluster file have none. |
| One control word for each firm: the step that added it, and whether its ids were ever reset | Chosen. Only control steps write it. |

A snapshot of version 2 lacks the word, so each of its firms without a last id counts as reset, and starts at step 1. Two replicas can
therefore hold different words; both are true bounds, and the state hash leaves them out.

A checkpoint used to cover every firm of its lane. One that starts later covers only the firms that it lists. Moving it back when
a firm is added was rejected: that overwrites good positions before it is known whether the archive still reaches so far.
