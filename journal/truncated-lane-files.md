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

## Erased responses

BUSY is the absence of a response, so an erased response was delivered as BUSY although its request was applied.

| Option | Result |
|---|---|
| Check the header's tag | A zeroed header has the valid tag 0, and a truncation inside the slot leaves the header. |
| A nonzero marker for "no response" | It needs no further load, but a lost round writes 0, and a changed sequencer would confuse older clients. |
| The sequencer's damage bit | It is set after the damage and cleared after the repair, so a client can miss it. |
| **Compare the timestamp, and require a nonzero word at offset 48** | Chosen. One word is on each side of the response, so a range that starts or ends in the slot is found. The client sets bit 63 of the handle word, which the step replaces. |

`poll` throws, and the next client uses the existing recovery from the log. That client also checks the slots before it resumes: it had
taken a zeroed tail word for an interrupted publish, and overwritten applied requests.

Two more cases gave a false BUSY:

- A state file whose pages have different ages. Recovery searched the log for the previous lap's request. Each saved request now has a check
  value, and the header says which results were stored, so such a file is refused.
- A detachment during a round sent the round's responses to private memory, and left the slots intact. See [below](#detaching-during-a-round).

Cost, on one thread of a busy virtual machine, old and new alternately. Each figure is the fastest slice of a run, because whole runs differed by 2x.

| ns per request | Before | After |
|---|---|---|
| `RequestChannel.poll`, runs of 64 BUSY responses, three runs | 2.04, 2.11, 2.77 | 2.39, 2.40, 2.99 |
| `LaneClientBenchmark` stage, six runs | 19.9-22.8 | 21.2-21.9 |
| `LaneClientBenchmark` poll of applied requests, six runs | 37.6-39.8 | 39.1-44.2 |

## Detaching during a round

A round uses a slot twice after it has read it: it writes the response, and clears it if it loses. If the mapping is replaced before the
write, an applied request looks BUSY. If it is replaced between the two, the response stays in the file, and a client that polls after
the next round has reused its step delivers a request that was never applied. `MappedLaneTest` shows both.

| Option | Result |
|---|---|
| Detach the tail word one bound before the slots | The first fix. It assumes that a later round loses to a guard, and misses the second case. |
| Wait for the round thread | It may be the thread that faults, and only the detachment ends that. |
| Invalidate the open slots in the file | A store can fault, and a `write` can block on the client's inode lock. |
| Publish the time of the detachment, and let clients distrust older requests | Clients in other languages stay wrong, and right responses become errors. |
| Detach only the pages that fault, for good | The idle round thread loads a slot of each lane, so a loop of truncations could keep stalling it. |
| **Detach the tail word and the faulting pages at once, and the rest two duty cycles of the round thread later** | Chosen. A page that faults has lost its slots, which the client detects. The count of cycles existed, so a round has no new instruction. |

## Writes inside a slot

Other bytes from the response word on, or a step with other high bytes, read as an uncommitted response and so as BUSY. The options were
compared by reasoning.

| Option | Result |
|---|---|
| A check value in the request's words | A stalled round writes to a slot that the client has reused, and would change the new request. |
| A check value in the step's high bits | A new lane format for every client, and about four instructions for each response. It still misses a response word that is set to 0, because a lost round leaves exactly that. It also misses changes of the request. |
| The sequencer's inotify event | It comes after the write, so the client may have polled. A store raises none. |
| **The client checks that a response is possible** | Chosen. It needs no new format and nothing in a round. It finds the ten new cases of `DamagedRequestsTest`, but no plausible value. `docs/guarantees.md` lists what is left. |

## What remains

- Each repair stalls the round thread until it is done. [Their number is limited](bugs/slow-damage-stalls-rounds.md). [A spinning run](isolation-while-spinning.md) has the effect on other firms.
- A write that changes only some bytes inside one slot can still falsify that response; see [above](#writes-inside-a-slot).
  For events, see [client-start-and-tracking.md](client-start-and-tracking.md#events-lost-with-a-lane-file).
- A lane's user can still fill the tmpfs. Running lanes do not notice, but a new state file there cannot be created.
