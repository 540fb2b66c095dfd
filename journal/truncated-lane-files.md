# Damaged lane files

## Problem

A client needs write access to `lane-N.requests` and `lane-N.events`, so it can truncate them or punch holes in them. An
access beyond the end of a mapped file raises SIGBUS, and so does one to a hole on a full tmpfs.

At first `truncate -s 0 lane-7.requests` ended both sequencers with an `InternalError`, and neither could start again.

The first fix made the faulting thread repeat its access (the handler was `sched_yield`) while a guard polled the sizes
every 20 ms and restored them. It left three faults:

- With a hole on a full tmpfs, both sequencers spun for good. A restart spun while it loaded the pages, and could not
  create its counters file either.
- A client that truncated in a loop kept every lane BUSY.
- Any other SIGBUS hung a thread instead of ending the process.

## Options

| Option | Objection |
|---|---|
| Sealed `memfd` files | A seal against holes also forbids new writable mappings. Clients would need a descriptor from a server instead of a path and an ACL. |
| `userfaultfd` | It sees holes, but not an access beyond the end, and containers block it. |
| Catch the `InternalError` | HotSpot skips the faulting instruction and throws later, at an arbitrary point, such as inside a book update. |
| Check the size before each access | A system call in every round, and still a race. |
| A handler that maps memory over the lane | It needs native code. A Java upcall cannot run in a signal handler. |
| A handler with `SA_RESETHAND`, so that a second fault ends the process | Two threads that fault together would let a client kill the sequencer. |
| A guard restores the file (the first fix) | It cannot make space, and cannot stop a loop. |
| Detach for good at the first damage | One accidental `O_TRUNC` would need a restart of both sequencers. |
| **Another thread of the sequencer repairs the file, or replaces the mapping** | Chosen |

Only the first fix and the chosen option were built.

## Design

- The handler is the C library's `alarm`. It returns, so the kernel repeats the access, and it leaves a timer that the
  monitor thread reads and cancels with `alarm(0)`. That is how Java learns that a fault happened.
- inotify's `IN_MODIFY` is exactly the signal for damage: stores to a mapping do not raise it, and `truncate`, `write`,
  `fallocate` and `MADV_REMOVE` do. Polling cannot see a hole that the sequencer's own page fault has filled again.
- `MADV_POPULATE_WRITE` fills holes, and reports an error where an access would raise SIGBUS. It needs Linux 5.14.
- `mmap(MAP_FIXED)` detaches a lane at the same address, and `mremap` with an old size of 0 attaches it again. The round
  thread has no new code. It already tolerated any content in a lane.
- A client can hold the file's inode lock for long, so repairs run on a second thread. The monitor never takes that lock.
- A process clears its old counters file instead of replacing it, so it restarts on a full tmpfs.

This option was first rejected because a faulting thread reaches no safepoint: a collection in that interval stops the
monitor too. That is still true, but the interval is about a millisecond and a sequencer rarely collects.
`AbortVMOnSafepointTimeout` ends such a process after 10 s, which a test program confirmed, and a standby has taken over by then.

## Measurement

A cluster in sleeping mode on a heavily loaded host, one run each, so only large differences count. Lane 0 sent one
request at a time for 20 s. For 17 s of them, a script damaged the two files of lane 1 in turn.

| Damage | Guard: answered, BUSY, longest gap | Sequencer: answered, BUSY, longest gap |
|---|---|---|
| None | 34,035, 0.3%, 18 ms | 33,494, 0.4%, 17 ms |
| 10 truncations a second | 38,226, 0.4%, 22 ms | 33,459, 0.3%, 10 ms |
| Truncation in a loop | 6,426, 22%, 1,737 ms | 31,010, 0.2%, 20 ms |
| Holes in a loop | 29,085, 0.5%, 44 ms | 42,930, 0.1%, 9 ms |

## What remains

- Each repair stalls the round thread until it is done. A client that stays under the limit of 16 modifications in 10 s
  can keep causing such stalls, and late responses with them. Spinning mode was not measured.
- A first response that is erased before its client reads it looks like BUSY. Events are covered: see
  [client-start-and-tracking.md](client-start-and-tracking.md#events-lost-with-a-lane-file).
- A lane's user can still fill the tmpfs. Running lanes do not notice, but a new state file there cannot be created.
