# Truncated lane files

## Problem

A client needs write access to `lane-N.requests` and `lane-N.events`, so it can truncate them, for example by opening
one with `O_TRUNC`. An access beyond the end of a mapped file raises SIGBUS.

`truncate -s 0 lane-7.requests` on a local cluster ended the active sequencer with an `InternalError`. The standby
won the election, read the same lane and ended too. Neither could start again, because the file had the wrong size. One
client thus stopped all lanes until an operator deleted the lane directory.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| Sealed `memfd` files | Files on a tmpfs cannot be sealed. Clients would need a descriptor from a server instead of a path, which breaks the lane protocol and the ACL set-up. |
| Catch the `InternalError` | HotSpot skips the faulting instruction and throws later, at an arbitrary point, such as inside a book update. |
| Check the size before each access | A system call in every round, and still a race. |
| A signal handler that maps anonymous memory over the lane | The shortest stall, but it needs native code for each architecture. A Java upcall cannot run in a signal handler. |
| A thread of the sequencer restores or detaches the file | The faulting thread reaches no safepoint, so a collection in that interval would stop the helper too, for ever. |
| Restore the size when a sequencer starts | The host is still without a sequencer for seconds. |
| **The sequencer repeats the access, and a guard restores the size** | Chosen |

The SIGBUS handler is the C library's `sched_yield`. When it returns, the kernel restarts the faulting instruction.
No code of a round changes. Guards are other processes, map no file that a client can write, and exist on every lane
directory. Each one checks the sizes on an unpinned thread.

## Measurement

A local cluster in sleeping mode with 49 lanes and two guards, on a loaded host. A script truncated one lane's two files
in turn, 200 times, and timed the return of the size.

| Poll interval | CPU of each guard's thread | Until restored: median, maximum | Result |
|---|---|---|---|
| 5 ms | 4.1% | 2.0 ms, 5.4 ms | No exit and no election |
| 20 ms (chosen) | 1.4% | 8.0 ms, 23.3 ms | No exit and no election |

The thread allocated nothing in 30 s. `WatchService` would need no polling, but a timed wait and each event allocate, and a
guard must not collect. Spinning mode was not measured.

## What remains

- Other lanes get BUSY until the size is restored, and a finality notice can be late by as much. A client that truncates in
  a loop can keep that up; `lane_file_restores_total` names its lane.
- Any other SIGBUS in a sequencer, such as from a restored file's hole on a full tmpfs, now stalls the thread instead of
  ending the process.
