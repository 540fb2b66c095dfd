# A replica copies its peers' archives

## The problem

Three ways to lose final steps had one cause: the system knew which blocks a log lacked, but not why.

- Peers sent only what they had not pruned. Five replacements by the runbook, with no fault, [left no copy](bugs/replacement-drops-archive.md) of any pruned step.
- A log that a release up to 0.4.0 had pruned starts before its oldest snapshot. A replacement started at that snapshot, and [nobody sent the blocks between](bugs/replacement-drops-steps-after-old-prune.md).
- A backfill that found its blocks nowhere [recorded them as pruned](bugs/lagging-peer-counts-as-complete.md).

## Options

| Option | Why not, or why |
|---|---|
| Name the archive in the runbook | The disk's runbook already did, and the second bug lost steps although the operator followed it. |
| Refuse a replacement while pruned steps would have under three copies | A disk is replaced without any command, so nothing can refuse it. It would also need each replica's list of archived ranges, which is most of the copy's protocol. |
| Backfill the whole history into the log | It reuses the block transfer. But the archive is often a larger file system, a backfill starts again after each restart, and the result has no snapshots among the old blocks, so that the operator could not delete the oldest files. |
| Copy every file that a peer lists | Each replica cuts its segments elsewhere, so filling one gap from a second peer would copy the whole history twice. |
| **Ask for the file that holds the next block** | Chosen. It resumes at any file, changes the peer at any block, and copies overlapping blocks only at such a change. |

None of the rejected options was built.

## Design

**The need is a stored fact.** An operator may delete archived files, so a gap in the archive does not show that it should be filled. The replica writes `FIRST-LAST.unfetched` before it raises its log's start for any reason but its own prune.
Release 0.6.0 ignores that file, so the way back stays open.

**No name crosses the network.** The receiver verifies the copy against its own epoch history, and computes the archived name from the content. A peer of another incarnation thus cannot add a foreign file.

**A gap needs four answers.** Otherwise the only peer with the oldest steps could be down. The pass goes on meanwhile, so later steps are copied, and it is repeated with a growing delay.

**Only a complete log proves a prune.** A backfill gave up if all four peers offered a snapshot, so that three backfills could end beside two pruned logs. It now also needs one complete log among them. Without one, the replica searches the archives, which can hold the blocks:
a replica that takes a snapshot archives its former log. If they are nowhere, the state stays visible, and `--accept-lost-steps` names the one gap that the operator gives up.

**The log has priority.** The copy has the backfill's rate, flushes each chunk, and pauses with 1 GiB left. The peer reads on a thread of its own, because an archive can hang.

## Wrong guesses

- The first rule for skipping took the third-newest snapshot on offer, which needs no new field. Each offer is fresher than the recorded ones, though, so with frequent snapshots no offer would ever qualify. The offer now has the log's final block. A peer of 0.6.0 counts through its snapshot.
- The first `UnfetchedBlocks` merged the ranges under a lock. The flush thread would have waited for the backfill's directory sync. Each range now has its own file, and one thread adds while the other removes.
- A field could not be appended to any replication message: the reader refused each older schema version and each shorter message, although the manual described appending. No earlier release had needed it.
