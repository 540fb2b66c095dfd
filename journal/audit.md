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

## Fourth audit: restores, recovering clients, prunes, FIX and upgrades

The third audit passed while a restore could erase final trades, a killed replay hid requests, a prune stranded clients and the
gateway reported live orders as dead. It ran none of those operations.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Which final results a restore may lose | Those that a client got before it, above the step that `restore` printed | Those of an earlier epoch generation | Two restores of one backup use the same epochs. |
| When the checker drops them | At the client's resume, from its resume step on | At the restore | A client that overlooks the restore then keeps results that the log lacks. |
| The operator's lost controls | It is idle, with everything reverted, during a backup and a restore | Repeating them | The control call's step is a type of `consensus`, which the audit must not use. |
| The FIX engine | About 400 lines of its own | QuickFIX/J | The gateway uses that library, so a shared fault would cancel out. A stock engine also leaves no gap on request. |
| Data of earlier releases | Their own servers and recorders write it in each run | Stored fixtures | The record format is unchanged, so one check spans the upgrade, with open results and client state. |
| Votes in a trace | Decrypt the frames | Count the sends between flushes | A replica also sends statuses and repeats votes, so only the content tells. |

### Product faults

| Found by | Fault | Fix |
|---|---|---|
| `--restore --seed 8043` | A client had replayed to step 1,141, and knew of final steps beyond the backup's 12,198. It was told to resume after step 12,198, and so skipped 75 events without an error. Seven other restore seeds had no client that far behind. | The last common step is at most the last delivered one. |
| `--restore --seed 7001` | Every replica was killed while two trading sessions were between CONNECTED and their order query. Both programs ended with "no replica is available". | The session asks again every 100 ms, unless a replica has refused it. |
| `--prune --seed 7043` | A firm with a limit of 26 a second had 29 requests applied in 44 ms. Permits that a round returned stayed with the firm while its bucket refilled. | A round that took tokens refunds the unused ones. |
| Simulator seed 11520 | An old disk that had granted the election ignored the winner's join, and did not show as conflicting. | It refuses that sequencer too. |
| Simulator seed 31689 | Only one replica had the first steps, after a wipe and a rollback. It was taken for a disk of another restore, and four restarted replicas waited. | Generation 0 has no restore. After a restore, that case still needs the operator. |

The seeds of the last two are those of `1c42e91`.

### Planted bugs

| Bug | Options | Result |
|---|---|---|
| A restore keeps steps that are not final | `--restore` | 721 violations of P6, and P2, P4, P5 and positions |
| A restore starts no new generation | `--restore` | The old disk erased final steps: P5 from a live feed, and sequencers that exit |
| The state file forgets an unfinished replay | `CRASH_IN_RECOVERY` | "The replay omits 11,131 results" |
| Feeds do not read the archive | `--prune` | Survived at first: the replicas served all 117,659 steps from memory. They now restart before the check, which then fails. |
| The gateway executes a resent order again | `--fix` | 67 violations |
| It answers a duplicate without the order's state | `--fix` | 4 violations |
| A snapshot of version 2 loses a firm's limit | `--upgrade-from` | P4, P5, matching, positions and controls |
| No `fdatasync` of a flush group | The trace | 323 of 323 votes |
| A vote for the received blocks | The trace | 328 of 336 votes |

### What failed in the audit itself

| Failure | Cause and change |
|---|---|
| 2 FIX replacements in 14,653 requests | The gateway started more slowly than a wave lasted. Each wave now waits for 300 reports of each firm: 1,066 in 24,651. |
| The forging lane's client exited | The client now takes a handle word of 0 for an erased slot. The forger writes bit 63 instead; the sequencer still reads 0. |
| A close differed from the reference book | Each removal names its order's firm as the taker, which hides it from firm 0. Its completion goes to firm 0, so the operator now waits for that client. |
| 30 s without progress beside an old disk | The wait compared steps with that disk's. It now counts synced replicas only. |
| FIX logons were refused for minutes | The clients had moved to the second host, and the gateway had restarted on the first. The runbook says to move it, so `--fix` has one host. |
| Seed 7042: no delay notice for one result | SIGKILL came after the client had noted its outcome, and before the callback ran. That note exists so that no delay follows an outcome, and no order of the two stores gives both. The guide now says so. The check spares the oldest open result after a restart, which is the only one that it can be. |
| A second seed found no `bin/novara` | Deleting the first seed's directory followed the link to the installation. |

### Review of the lean round

It was read for P2, P5, the order within a lane, slot reuse, hostile tail words and slots, and the return of permits. The reading found no fault,
and so missed the one in the permits above. These points carry the argument:

- A request is read only if its timestamp is after the cutoff that the commit's compare-and-set expects. A slot that is reused later means
  that a guard has won, so the round loses.
- A lane's listed range lies within its new requests and within one ring, and the cursor never returns to it.
- A stalled sequencer's late stores reach only its own seat's ring, in which no other process writes responses.
- `endRound` returns permits before a penalty or a control can reset the entry.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| `TwoLaneCluster`, `SKIP_BOOK_ROLLBACK`, `COUNT_OLD_EPOCH_VOTES`, the real placement in every seed, ExecIDs across firms | Stricter |
| The simulated operator overrides the election also for formatted and old disks | Looser for progress, as the product now counts those as empty. A rollback to a formatted directory is likewise two faults in the audit. |
| 86123bd: it empties old disks before every forced election | Looser: no seed then forced an election beside an old disk. The first attempt keeps them again, and 40,000 seeds pass. The operator now also empties a replica that missed the forced election and refuses it (seed 8112). |
| `WIPED_REPLICA_VOTES` and `COUNT_EMPTY_GRANTS` moved to a new scenario | As strict: a second rule now stops them in the old one, which still runs. |
| `BookSnapshotTest`: a flipped bit need not change the hash in the version, or in a firm's origin step | Slightly looser. The origin must still survive a round trip. |
| `FixMessageFuzzer` no longer requires a positive HeartBtInt from the parser | The check moved to the session, where `FixSessionTest` covers it. |
| `FixOrderTest`: garbled input no longer disconnects | The specified behaviour; `FixSessionTest` has those inputs. |

## Fifth audit: the scenarios at 40M/s and on separate machines

The fourth audit ran its scenarios only with sleeping threads on one host.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Scenarios on other machines | `record-fix`, `record-restore` and two options of `check` | A remote mode of the fault injector | Power loss and the destruction of a host depend on the infrastructure, and the checkers needed only the history. |
| 40M/s from 24 CPUs | 15 recorders, six of them on the replicas' CPUs and asleep when idle: 47-50M/s | Eight or nine on the spare CPUs: 19-27M/s | The profile of a recorder is flat, at about 330 ns a request. Batches of 64 and a ninth recorder together gave 20-27M/s, against 25M/s. With all 15 spinning the peak was 53M/s, but a restart of everything took 49 s instead of 17 s. |
| The peak | Offered and enqueued | Offered alone | During an outage every offer is refused, which is cheap: 58M/s. |
| The check's time | Lanes in parallel | One after another | A serial check of 12 GB of records had not ended after 94 s. |

### Product faults

| Found by | Fault | Fix |
|---|---|---|
| `--spin --fix --prune --seed 9001` | 29 FIX requests got no answer, and the gateway repeated one cancel 300 times a second without end. The log holds a `rate_limit` rejection without its firm, so the feed never supplies it. The gateway waited for the feed whenever that firm had a fill pending. | It reports such a rejection from the lane's own result. A test with 20 orders passed without the fix; one with 500 fails. |
| Reading the earlier admission | A winner could apply requests before any epoch of its incarnation was final. A client learns an epoch's id only once it is final, so after a second restore of the same backup it could take another step for its own. The selection of an incarnation also takes a step as proof of a final first epoch. It was not reproduced with a client. | The first epoch admits only once it is final. The simulator now checks that, and fails within 1,000 seeds without the fix. |
| Simulator seed 24208, in a build with an unrelated planted bug | `restore` left the omitted steps in the previous segment. A flipped bit in the new segment brought them back, and a forced election adopted that log as the longest. Seed 6592 of that build failed with the same kind of message. | `restore` rewrites that segment. |

`SequencerMessageFuzzer` spent the 10 s of its first input on instrumentation and garbage collection, on a loaded host. It now loads its classes
first, as `LaneFuzzer` does. That input and 55,362 others then passed.

### Planted bugs

| Bug | Run | Result |
|---|---|---|
| The gateway's store is not flushed | Separate machines, with a power loss of its host | 2,181 violations of FIX, and `record-fix` failed |
| A restarted client skips the delay notice of its oldest result | `record` and `check`; three replicas paused, and the recorder killed 100 ms later | 6 violations of P3. Two random runs with only such faults missed it, so the schedule seldom reaches that case. A first version of the bug had no effect. |
| A replica with any step refuses another incarnation | Simulator | NO_PROGRESS in seed 3784. The first 1,000 seeds miss it, so it is not in `PlantedBugTest`. |
| None, but the restores are not recorded | Separate machines | Over 4M violations of P4, P5, callbacks, positions and restore |

No bug was planted for `--pruned` and `--last-legacy-epoch`, which select existing checks, or for the narrower rule on another restore's disk.

### Review of changed checks and tests

| Change | Verdict |
|---|---|
| No delay notice for the oldest open result after any restart | Looser than its reason, which needs a kill inside a poll. The record now shows that, and the exemption is limited to it. |
| The simulated operator empties every replica that refuses after a forced election | Looser than its reason. It now needs a step outside the final log. |
| It also forces an election for old and unused disks | Sound: the simulator knows both from the disks, and the election rule counts them as empty. The fault model did not say that a replica that misses the first election is one of them, and now does. |
| The progress check reads only synced replicas | Sound. It still needs a final result, after the wait began, for a step that no synced replica had. It also needs three synced replicas, which is stricter. |
| `WIPED_REPLICA_VOTES` and `COUNT_EMPTY_GRANTS` in a new scenario | As strict: both are still caught, and the old scenario still runs. |
| The final blocks of another restore's disk count only once the cluster extends them | Looser than its reason, which names empty blocks. It is now limited to blocks without steps. |
| `KEEP_ROLLED_BACK_RESPONSES` also disables the client's check | As strict: the simulator's own check must still report DIVERGENCE. |
| `MappedLaneTest` counts duty cycles instead of racing a thread | Stricter: the same assertions, and two more cases. |
| `ClientProgramsTest` repeats a BUSY order in up to 20 pauses | As strict: only the set-up repeats, and it still requires exactly one revocation and the position. |
| `BookSnapshotTest`, `DamagedRequestsTest`, `StoreTest`, `UpgradeTest` | Stricter |
| `StressLane` counts the client's error as an outcome | As strict: only the planted bug's test accepts that outcome. |

### Other runs

These passed on commits before `3c9278c`: `--spin` with the seeds 9001 (after the gateway's fix), 9002-9004, 9006 and 9007; the sleeping seeds 9010-9012 and 9021; and both
runs on separate machines. The upgrade from 0.2.0 reached 51M/s offered in seed 9006, and that from 0.1.0 28M/s in seed 9007.

## Sixth audit: rule 5, and the checks of release 0.5.0

A model that wrote none of these changes reviewed them.

| Change | Verdict |
|---|---|
| The snapshot install scenario prunes before each trial | As strict for installs: the same 12 trials, faults and limits. It no longer has a long unpruned log, which a replacement now copies by design. |
| `twoStaleHostRecordsLoseNoStep` moved to `HostMoveTest` | As strict: the old body is unchanged under another name, and still expected to fail. |
| A restore is dated by each lane's next idle poll | Looser: a stalled client could call any lost step final. The old lane directory must now have announced it. |
| Revocations after a resume | Looser: they needed no original, and could repeat. Each now needs an open original, or an interrupted poll. |
| The persistent faults skip a cluster with a suspect disk | Not needed. Those replicas are now the ones that are lost. |
| The simulated operator empties a disk of an earlier restore | Looser than its reason: any mention of the replica sufficed, a refused connection too. A sequencer must now name its disputed steps. |
| `FixFirms` waits for accepted orders, and may move the gateway | Stricter: rejections counted before. Only runs on two hosts move it. |
| `SessionTimingTest` | As strict: each stale order is still rejected, one after a TestRequest. |
| `ChangedSlotTest` reads a plain response with a new client | It had dropped the sender's read of a won round, which is back. |
| `OrderFileTest` | Looser: it compared only the first event. It now compares all. |
| `FailoverScenarioTest` skips BUSY responses | As strict: it fails if all are BUSY, and has three seeds. |

| Run | Result |
|---|---|
| This audit, compiled against 0.4.0, on two lane directories | It reports early cancels (rule 3). Its check of rule 2 assumes that a cancel ends the registration, which 0.4.0 did not do, so that one was off. Two runs showed no breach of rules 1 and 5 there. |
| Planted: a client is `CONNECTED` without its registration | 4 violations of rule 5. The simulator finds it too. |
| A network namespace for each of eight hosts: partitions, reboots, the loss of the leading host, FIX and prunes | Passed. A reboot was a kill with a new boot id and an empty tmpfs, so it lost no write. |
| The same with two restores and old disks | Three orders had no registration: a client was preempted inside `poll`, and missed its own timeout. A slow callback repeats that. |
