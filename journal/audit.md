# The independent audit

## Problem

The product's history check shares its book, and its authors, with the product. The audit's recorder, checker and
reference book were written from the design brief, the docs, `--help` and the client's public Javadoc. The implementation
was read only afterwards, to plant bugs and to fix the one that was found. All runs were on a shared 32-CPU virtual
machine with a load average of 35 to 150, so the latencies below say nothing about the bounds.

## Decisions

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Surviving SIGKILL | A mapped file; an offer is written before it is staged | Recording after the offer | A kill between the two would leave a step that nobody sent. The next client's sequence tells which offers were real. |
| Disk and clock faults | A preloaded library with mapped control words | `strace` injection, small mounts | It needs no privileges. Blocking three replicas in their flush also tests "flushed" from outside. |
| Partitions | One proxy for each link, and a cluster file for each process | Firewall rules | One direction of one link can be held, without privileges. |
| Resent ids | Match results to the log by step | By firm and id | A BUSY request and its resend have the same id. |

## What failed first

| Attempt | Result | Change |
|---|---|---|
| One continuous schedule, random sequencer | The cluster was down for most of 40 s: 1 to 3 epochs with steps, and 0 to 43 revocations in seeds 100, 200, 300. | Waves of 4 s that wait for progress, aimed at the active sequencer: 6 to 16 epochs, and up to 31,967 revocations. |
| SIGKILL of clients | No callback was repeated in four runs, because no kill landed inside a poll. | A fault that halts inside a callback. The one bug needed it. |
| 40M/s offered | The recorders reached 11M/s and 19M/s over 50 ms. | Preallocated records and a schedule of 60M/s, changed together: 40.6M/s. |
| `--short` with three waves, polling `novara status` | 169 s and 218 s on 2 contended cores. A cold start takes 17 to 35 s there, and the wait for `status` took up to 100 s. | Two waves, no cold restart, C1 only, and `status` after the drain: 95 s on the same contended machine, and 71 s at a load average of 24. |

## Planted bugs

| Bug in the product | Result |
|---|---|
| The second-highest vote is final | Missed by one short run, in which the sequencers were also down or cut off in most outages. With blocked flushes alone: 5,386 violations of P3. |
| No rollback after a lost compare-and-set | Violations of P4, P5 and the callback rules, from step 39 on. |

The first shows that dense faults hide each other. Vary `--faults` and `--fault-gap-ms`, and not only the seed.

## The bug

Seeds 601 and 700 reported FINALITY_DELAYED after FINAL for the same result or event. The record of seed 700, lane 2:

| Entry | Time (ms) | Kind, for request 45097 |
|---|---|---|
| 144094 | 0 | RESPONSE |
| 144095 | 2 | FINAL; the client halts in this callback |
| 144096 | 2,880 | OPEN, on a new lane directory |
| 144097 | 2,983 | DELAYED |
| 144102 | 3,056 | FINAL, a permitted repeat |

The checker was right: the guide allows only repeats, and a delay says that the result is open. The cursors are committed
at the end of a poll, and the new directory did not know the outcome yet. No outcome was wrong, but a client that drops
repeats by sequence would be left with a delay that never ends. The state file now stores how far outcomes were reported,
before each callback, in two words that were zero. `reportsNoDelayAfterAnOutcomeWhosePollCrashed` fails without it. The
added store's cost was not measured.

## Runs

| Seeds | Faults | Result |
|---|---|---|
| 100, 200, 300 | The first, continuous schedule | passed |
| 101-105, 201-205, 301, 302, 600, 602, 701, 702, 903 | All kinds of that build | passed |
| 601, 700 | All kinds | The bug above; passed after the fix |
| 501-504 | Wiped, old, corrupt and full disks, with kills | passed |
| 801, 900 | Replaced lane directories, with client crashes | passed |
| 401 | SIGTERM and clock steps | passed; 7 epochs, no revocation |
| 1-3 with `--spin` | All but network faults; none for seed 2 | passed |

Without faults, in seed 2 of `--spin`, the recorders observed 3,337,942 of 4,306,632 responses after 5 us (maximum 67 ms),
and 143,926 of 439,887 finality notices after 10 ms (maximum 60 ms). Their CPUs were shared with other work, and a
burst overloads the recorder itself.

## Other findings

- By the election rule, two empty replicas and a restart of a third stop the cluster until an operator overrides it,
  although three disks are intact. The runbook named only three lost disks, and now names this too. It was not run.
- On a 64 MiB tmpfs, a sequencer and a guard each exit with 2, name the needed and the available bytes, and leave no
  file. That was run by hand, because it needs a mount.

## Second audit: pipeline, batch calls and the new book

| Check | Outcome |
|---|---|
| `--pipeline` with the test for an already answered request removed from `RoundPipeline.matchRound` | 11,399 violations of P2 and P5 in 4 s without faults, so the mode does exercise that race |
| Data written by 008f268 (616,292 steps, with snapshots), opened by 244e04f | The same feed, book and open orders. The old recorder, market maker and C client work against the new sequencer. |
| `replay --offline` of 12 random files of 500,000 rows, each at two capacities, on both commits | Byte-identical |
| `bin/fuzz LaneFuzzer 180` | 21,059 inputs, no finding |
| 13 planted bugs in the book | Nine failed a test and two made the tests hang. Two survived, and now have tests: no flush of pending totals before a release (it leaks trie nodes), and no limit of the unlink queue on passive steps. |

Two runs failed for causes in the test tools. Seed 3018 deleted the lane directory during `LaneClient.open`, which throws
as documented; the recorder now retries if that generation is gone. Jazzer spent 11 s instrumenting classes inside the
first input's 10 s timeout on a loaded host; `LaneFuzzer` now loads them before.

A truncated lane loses its own responses, so its record is ignored rather than checked with exceptions. In those seeds
an unclaimed malformed step is also permitted, because the log does not name its lane.

## Third audit: what a firm concludes, controls, handles and garbage

The second audit passed while a restarted client got old fills again, because it never lost a state file. It also ran
without limits. The reference controls were written from `docs/matching.md` alone, and agreed with the book in the first run.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Results that a replay repeats | Keep the earlier ones, and compare | Dropping them at the resume step | A final step that was lost afterwards would go unnoticed. |
| Progress after a wave | A client's new final result | A new final step | The operator's steps became final before any client had started. |
| Forged handles | Overwrite the slot between `stage` and `publish` | A second lane client | The lane keeps every other check. |
| The request rate | An upper bound from the clients' clocks | The steps' times | A clock step back holds those constant. |

### Product faults

Both were found while writing down what a replay must contain, and reproduced by an assertion in `LaneTrackerRandomTest`.
The audit was not run with faults that reach them before the fix.

| Fault | Seed | Fix |
|---|---|---|
| A session's checkpoint followed the last final event, and could pass open results. The next session reported nothing for them. | 0 | The checkpoint stays at the resume point, and subtracts the later fills. |
| The resume point followed the oldest open entry. After a failover, that can be a revoked one with a higher step than the new epoch's. | 44 | The minimum over all open entries |

### Planted bugs

| Bug | Result |
|---|---|
| The common path accepts another firm's handle | 210 violations of P4, and a wrong position |
| A session resumes from step 1 with its checkpoint's positions | Missed by a short run that had only one restart. With five: violations of P2 and P4, and 21 wrong views. |
| Snapshots omit the venue's quantity and notional limits | P4, P5, matching, callbacks and controls |
| The rate limit is not enforced | 10,415 violations |
| A firm's feed keeps the maker's order id | 3,090 violations |

No bug was planted for `WRITE_GARBAGE`.

### Other runs

| Run | Result |
|---|---|
| Seeds 5000, 5001, 5004 and 5005, before handles | passed |
| `--short` on 2 contended cores, on 95ef437 | passed in 88 s |
| Seed 5201 with only `TRUNCATE_LANE` and `WRITE_GARBAGE` | One epoch and no revocation in 15 faults, but it failed: the lane was still detached at the drain, as documented, and its client was not started again. The audit now waits for a healthy status first. The seed then passed. |

That lane was detached after seven truncations. The runbook's limit is 16 modifications; the repairs probably count too.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| 717d9bf: sequencers repair a lane file, instead of guards | As strict, with the same timeout. A sequencer may no longer exit on a truncated file. |
| 717d9bf: a process may exit on "lane is detached" | Looser: it covered every client and lane, so a wrongly detached lane would have passed. It now covers the damaged lane's client alone. |
| 717d9bf: `DamagedLaneFileTest` replaces `TruncatedLaneFileTest` | It covers more, but is looser in one point: it retries a revoked trade, so it would miss a failover that the damage caused. |
| 580df43: any `MalformedDataException` refuses a changed block | As strict: every changed byte must still be refused, and a second test still requires the hash check. |
