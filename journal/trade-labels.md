# Labels in the trade record come from facts of the log

## The problem

`trades` prints each FIX order's Account and ClOrdID, which only the gateway records have. A range can start after an order's entry, so the command must decide whether to read earlier steps, and how many.
It decided by the order's id: one below 1.6e15 was no FIX order, and any other was its entry time, give or take an hour. Testers broke that in three ways, and a fourth bug showed that records alone do not say when a label changes.

## Options

| Option | Result |
|---|---|
| Correct the time heuristic for each case | Each of the three scripts suggests another exception. A firm chooses its binary ids, so none is complete. |
| Always read from the lane's first record | Simple and exact. The daily record would read the venue's whole history, and fail once the oldest archive is moved. |
| Put the labels into the book and its snapshots | Exact with no search. It adds up to 128 bytes to each order of a structure whose cache misses limit the open. |
| **Let a run say whether it knows** | Chosen. |

Only the last was built.

## What a run can know

- The gateway commits a firm's requests in the order of their ids. From the lowest id that a run has as a pending request, it therefore has every FIX order. An id above it without a record is another program's.
- A fence says whether its session writes records. The book accepts ids only in ascending order, so each session without records owns one range of ids. That needs two numbers for each session, and none for each order.
- A firm's first commit has the index 0.
- A stored order is no proof by itself. A fill's report can store the order again while a reduction from before the run is pending, and then has the old label. The stored label counts only once the result of a request of the run is committed, because results are committed in the order of their steps.

`FirmLabelsTest` starts a run at every entry of each history, and requires either the right label or "unknown".

## Cost

A firm that has had a FIX session, and trades over the binary protocol, makes the command read back to that session's bind.

The first version did so for every firm that shares a lane with a FIX firm, because the book stored only each lane's first record. Each part of a parallel range would then have read back to the morning, and an old binary order would have been an error once its archive was gone.
In protocol version 2, the book stores each firm's first such fence. A lane that already had records in version 1 keeps the coarser answer.
