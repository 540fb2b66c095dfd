# The generational book

## Problem

The book limited the round, the standby and the replicas alike. It applied one step at a time, so each step paid a mispredicted branch on its
type, and each cancel a chain of dependent cache misses, which [handles](book-prefetch.md) hid only for local lanes.

A prototype kept the newest orders in a ring and the survivors inside hash buckets, and applied a batch in branch-free passes. In alternation with the
previous book it was 2.2-2.5 times as fast on the open, 1.9 times on wide prices and 1.7 times with 10M orders. It had no `fok`, mass cancel, amend,
day flag, controls, limits, queries or snapshots. This book is that source with those features.

## Checking

`MixedFlow` generates 120,000 steps of every type for each seed, and hashes each logged input, first response, event, part of a long order and
the final snapshot. The previous book and this one gave equal digests for 400 seeds. For each seed, batches of up to 1,024 steps with rollbacks,
work budgets and reloaded snapshots gave the same trace. `OrderBookBatchTest` keeps 24 of the previous book's digests.
