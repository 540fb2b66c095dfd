# A wiped replica votes first, and fetches its history afterwards

## Problem

A replica on an empty disk copied the log from block 1, at 48 MiB/s above the live rate, and voted only at the end. With 36-99M steps that took 9-14 s, and its applier was then still 60M steps behind.
A day of 10 billion steps would take about 15 minutes, during which one more failure leaves no slack. A peer had a recent snapshot all along.

The snapshot alone is not enough. Each replica's log is a copy of the venue's records, so replicas that skipped the old blocks in turn would lose them.

## Where the old blocks go

| Option | Result |
|---|---|
| Into the archive | No change to the log. But a backup omits the archive, peers do not serve it, and it can be another file system that is down. |
| Backwards, one segment at a time | It survives a restart, but the fetch protocol reads forwards, so the size of each range must be guessed, and a pruned peer needs a second protocol. |
| Forwards into temporary files, which one rename adds to the log | Chosen. It reuses `PeerCatchUp`, with its choice among peers and its handling of pruned ones. A restart begins again at block 1. |

A segment names its predecessor, which must have a lower sequence. The segment after the snapshot therefore jumps to a multiple of 2^32, and such a segment links to the sequence below it if that file exists.
I first planned an explicit link to the absent file. A crash before the old, empty segment was removed would then have read as a gap in the chain.

No new durable state is needed. The metadata keeps block 1 as the log's start, which is the existing state "blocks are missing, and were not pruned". So `inspect` and `backup` already refuse the directory.
The only difference is the repair: this one keeps the log and the vote.

## How many replicas may skip

An operator who waits only until each replica votes could replace all five disks within a minute. So a replica skips only if three peers offer a snapshot, and a peer that is empty, damaged or backfilling does not count.
The third replica in such a series copies the whole log before it votes, as before. The same count guards the end: a backfill gives blocks up only if three peers have pruned them.

A replica that reaches only such peers must still take their snapshot, because the quorum can need its vote. It first [took their gap for a prune](bugs/snapshot-of-an-incomplete-peer.md).

The status carries the state as a negative damaged block.

## The simulator

`BackfillScenarioTest` runs the production code, and two planted bugs remove the count of three and the peers' refusal. The backfill shares the simulated maintenance thread, so a seed without a backfill keeps its schedule.

It found one bug before any real process ran. The final rename waited until the log had no file left to remove, because a crashed attempt leaves files with the same names. After a full disk, that cleanup pauses for a minute, and so did the backfill.
It now waits only for files in its own range of sequences.

The fault test first ran six trials in one cluster, and once exceeded its timeout of 2 s. The trace showed no stall: the log had grown to 9,968 blocks, whose backfill took 1.56 s, and a full disk then made it wait 1 s
and begin again. Each trial now has a new cluster, and another test runs two in a row. In 900 random seeds, 223 backfills completed without a violation.

## Cost

The snapshots among the old blocks need [a pass of their own](bugs/backfilled-replica-lacks-snapshots.md).

## Measurement

One run at 5M/s, with five replicas on ten CPUs and a tmpfs, and a log of 95M steps. From the start of the process:

| Event | Seconds |
|---|---|
| It has joined the epoch, as an empty replica | 1.01 |
| It installs a snapshot, which a peer has taken for it | 1.31 |
| It votes | 1.33 |
| Its log starts at block 1 | 6.41 |
