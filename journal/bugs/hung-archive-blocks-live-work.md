# A hung archive stopped certificates, snapshots and compaction

- **Found by:** an independent model tester of the operator's tools. The cases other than `prune` were found by reading.
- **Symptom:** After a `prune` on a frozen archive file system, `certificate` and `snapshot` failed and the log grew by 14 KiB a step, while `status` was HEALTHY.
- **Cause:** Access to the archive shared threads and a lock with work on the log. The thread that signs votes pruned, and read archived blocks. A copy held the compactor's lock.
  The thread that compacts and prepares segments archived those that a repair or a peer's snapshot had replaced. A subscriber of unpruned steps could join a blocked replay, or be given a blocked replayer.
- **Fix:** `feed-archive` prunes and signs for pruned steps, and `log-cleanup` archives and deletes replaced segments. A copy postpones only its own segment's compaction.
  A replayer that is reading the archive gets no new replay, and another replay's first read waits for it and can be preempted. A subscriber of unpruned steps joins no replay of pruned ones.
- **Cost:** Two threads. A vote that a prune overtakes is retried by the client. The simulator runs the cleanup in the maintenance agent, so its seeds keep their schedules.
- **Second fix:** Only a replay's first read waited for the other replayer, so two running replays could both hang. Every access now takes one shared permit, without blocking. Two replays of pruned steps therefore read in turns; that cost was not measured. A replayer that is reserved for the log was not tried: it needs a third book.
- **Tests:** `HungArchiveTest` and `CompactionTest.aHung*`, which fail with the fix taken out.
- **Reproduction:** On real processes with `fsfreeze`, both commands fail on 87f325c8, and a log has up to 1,041 MiB after six minutes. Now they succeed, and each log has 19 MiB. Hung reads ran only in the tests.

## The first steps of a pruned log

A prune cuts at a segment boundary, and under load no snapshot lies exactly there. The steps between the boundary and the next snapshot were in the log, but their replay began in the archive.

| Option | Result |
|---|---|
| Keep the segments back to the preceding snapshot | The first of those has the same problem. |
| Count those steps as pruned | It protects other subscribers, but the steps are still unreadable once the operator has deleted the archive. |
| Take every snapshot at a boundary | The boundary follows from a quorum's snapshots, not from the replica's own, and snapshots of earlier releases lie anywhere. |
| The prune replays to the boundary on a scratch book, and writes a snapshot | Chosen. It costs nothing after `snapshot` on an idle venue, and otherwise a replay of at most 32M steps. |

The first version replayed to any boundary. `bench` prunes a long run every second, so each replica would have applied every step twice. A prune now ends at the last boundary within 32M steps of a snapshot,
and so can leave up to one more snapshot interval in the log.

The new snapshot is pinned until the prune is complete, because the thinning of old snapshots would otherwise delete it at once. It is skipped on a full disk, and after a cancel on disconnect.

## A stop during a hung access

`AgentThreads.close` joined without a timeout. Returning after a timeout would be wrong: the caller then frees the books and unlocks the directory, which the blocked thread could use when it resumes.
So the process halts after 10 s, with the thread's name. The flush thread has sealed the log by then, on its own.
