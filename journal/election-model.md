# The election model, and the rules that it corrected

## Problem

The election and rejoin rules had passed only small models in which an election is one atomic step.
Their purpose is to survive a replica that loses its disk *during* an election, so those models
could not test them. `model/election.pml` splits an election into grants, confirmations and the
decision, and lets any replica restart, be wiped, be damaged or be rolled back between any two steps.

Three flaws were found by reasoning while the model was being written, and were passed to the
consensus code before it existed. Spin then confirmed each with two conflicting final logs. They stay
in the model as planted variants.

## Rules that were refuted

The schedules below are the reasoned ones, with replicas A to E. Spin's own traces were not decoded.

### 1. Confirming the boot id alone (`CONFIRM_BOOT_ID_ONLY`)

First rule: after the last grant, count the granters whose boot id is unchanged.

1. A, B and D grant epoch 2. Its candidate still waits for C.
2. C, D and E elect epoch 3, which finalizes a block.
3. C is wiped, forgets its promise, and grants the delayed request of epoch 2.
4. A, B and D confirm: none has restarted. C becomes synced by the epoch-start block.
5. A, B and C finalize a different block in epoch 2.

Corrected rule: a confirmation also requires that the promise is still the candidate's epoch. D then
refuses in step 4. Refuted after 61,625 states, with three epochs and one disk fault.

### 2. Becoming synced by any grant since boot (`SYNC_BY_LATE_GRANT`)

First rule: a replica is synced once it flushes the epoch-start block of an election that it granted
since it booted. Move step 4 above before step 2: epoch 2 is then elected correctly and stalls, and
C's grant after its wipe says nothing about whether epoch 2 is still current.

Corrected rule: the grant must precede the confirmation round, so that the confirmations vouch for
it. Every other replica rejoins through a block that is created after it joined. The sequencer names
the block; the replica infers nothing from the epoch number. Refuted after 13,596 states.

### 3. "Rollbacks are harmless while a synced quorum runs" (`TWO_ROLLBACKS`)

A block is final on A, B and C. A and B are rolled back while C, D and E keep running. Before they
rejoin, the sequencer dies and C is cut off. Two restarted and two synced replicas satisfy
`absent + empty + min(restarted, 1) <= 2`, and the block is lost.

| Option | Cost |
|---|---|
| Count `min(restarted, 2)` | After a power loss everywhere, the cluster needs all five replicas. One dead machine then means an outage until an operator acts. |
| Keep the rule, and correct the claim (chosen) | The fault model is "at most one rolled-back replica that is not synced again". An election without three synced granters waits briefly for the fifth log. |

## Rules that proved necessary

Each of these is a planted variant that Spin refutes: the confirmation round, the rejoin block, no
votes from unsynced replicas, no weight for empty granters, the allowance for one restarted granter,
flushing before voting, ordering logs by epoch, and not counting copies of inherited blocks.

## Making the search fit

| Version | Three epochs, no fault | Three epochs, one disk fault |
|---|---|---|
| Sorted replicas, logs as one block id; separate append, promise, flush and vote steps | over 7.9M states | no result in 60 s |
| Votes recorded at once, blocks created on demand, confirmation only with three grants | 0.36M | 44.5M |
| Also the candidate's own log and unconfirmed granters, as the code has them | 0.56M | 48.6M |

Spin stores about 170,000 states a second here, at 64 bytes each. Four epochs with two blocks and no
fault had used 6.7 GB after eight minutes, and was stopped. Three epochs with two blocks, one restart
and one disk fault was not attempted. The bounds therefore trade blocks against epochs and faults.

Two epochs with two blocks, five restarts and one disk fault never completed: it was stopped without a violation after 444M states and 32 GB.
Three restarts take 91.5M states, and four take 267M, 17 GB and 53 minutes, so four is the bound. A search that does not count restarts
would cover any number, and store each state once. It was stopped after 54M states, by an estimate that it would not fit in 20 GB.

## Wrong guesses

- The first completeness assertion required every *later* epoch to hold every final block. It failed
  without any fault, correctly: epoch 3 may finalize a block of epoch 1 that a stale winner of
  epoch 2 lacks. Only blocks that an epoch finalized by its own votes bind later epochs.
- `VOTE_BEFORE_FLUSH` passed at first. With two blocks per epoch, no unflushed block was left to vote
  for. A planted variant that passes shows a bound that is too small, which is why each is listed
  with its own bounds.
