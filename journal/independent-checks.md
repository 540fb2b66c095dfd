# Independent checks of the new book, lanes, sessions and catch-up

A model tester that wrote none of the features checked each redesign as it landed. Release 0.4.0 had passed its own tests and then shown 112 bugs, most of them where two features met,
so these checks run the features together, on real processes.

The host had 12 shared CPUs at a load of 40 to 140. That is good for finding races and useless for timing, so no run here says anything about the two time bounds.

## Tests that could not fail

An expected-failure test passed on any failed assertion. Reading the actual messages showed how weak that is: with a relative class path, one test's child JVM did not start at all, and the test still counted as the known issue.

| Option | Result |
|---|---|
| A special exception type for the known failure | Each test needs a wrapper around one assertion, and the annotation too. |
| The line number of the assertion | Any edit above it breaks the test. |
| A regular expression for the failure's message | Chosen. A message such as "expected: 0 but was: 1" names nothing, so those assertions got a description. |

One pattern was too exact, because it named a lane that differs between runs. A pattern should name the effect, and no count that depends on timing.

The stress test with a planted non-atomic commit accepted every outcome. My first guess was that it has one, a BUSY response for a logged request. A run of 18.7M samples had 61,017 of those, and 1,127 of a second:
a result for a request that is not logged. A third came only from reusing a lane after a violation. On busy CPUs a short run saw the bug once in 15,000 samples, so a unit test now forces the race.

## The book

The project's two reference books leave open which orders are long, but a stored log must replay exactly as it did. So I compared the new book with the jar of release 0.5.0.
The flow had phases with spreads of 1 to 2^30 ticks, id strides up to 2^30, capacities of 1 to 400,000 and 1 to 4,096 firms. The new book got random batch sizes and work budgets, rolled-back batches of other steps,
and reloads from snapshots. Result codes, details, events and the state hash were equal in all 104M steps, and in 6M more after the book's last change.

A smaller form is `ReleasedResultsTest`, whose digests the old jar computed. A planted bug, which gave old logs the band's new rule for the reference price, changes 19 of its 24 digests.

## New checks in the audit

| Feature | Check | Planted errors |
|---|---|---|
| Remote clients | Each firm's record gets the checks of a lane's record. Only the mapping from a firm to its client is new. | The existing doctored records |
| Cancel on disconnect through a gateway | A cancel follows a timeout in which the firm had no result. | A cancel after a shorter gap, or after an old one |
| Price band | Two moves are an interval of logged time apart. | A move 1 µs early; a move without an interval |
| Lane grants | A reference gives each result and the final owners. | A second user while one host still has the first |

A lane client's polls prove that it was heard, but a remote client's do not, because a partition holds them. Its results do: each request arrived between its offer and its response.

My first band check saw no move at all, because the operator reverts a control within 400 ms. With `--moving-band` a run has 3 to 20 moves.

## What the checks found

| Found by | Bug | State |
|---|---|---|
| The first remote run, without faults | A TLS record of 16 KiB after a short one closed the connection, and again in every replay. Busy firms bound 870 times and never got their responses. | Fixed |
| Reading | While one side was empty, one quote far outside the new band blocked all trading for minutes, and moved the band at no risk. | Fixed |
| Reading | A key directory from a backup reopened a lane to its former user, and the sequencer only logged an error. | Fixed, except for a short time at the start, which is a known issue |
| Remote runs | `status` called a gateway without FIX lanes paused, and took a standby's ingress for unserved clients. | Fixed; the owners had found both too |
| An upgrade run | [A race in the audit's own FIX firm](bugs/audit-stops-between-two-reports.md) | Fixed |

The audit missed one wrong answer that a benchmark then showed: a remote client reported a diverged history after it had abandoned a bind at a cold start.

## Runs

Most runs are of intermediate builds, which merged the branches that were about to land. All are sleeping runs, unless they say otherwise.

| Run | Had | Faults | Steps | Result |
|---|---|---:|---:|---|
| Audit, `--remote --grants`, seeds 2, 3 and 4 | Two hosts in one, prunes in another; the TLS fix as a local patch | 111 | 1.5M | Passed |
| Audit, `--remote --moving-band`, seed 8 | New book and lanes | 38 | 0.1M | Passed |
| Audit, `--spin`, seed 31 | The same, at 5 µs, with a peak of 31M requests/s enqueued | 12 | 1.8M | Passed |
| Audit, `--restore --remote`, seed 9 | Two hosts, two restores and old disks; 24 diverged clients | 44 | 0.2M | Passed |
| Audit, `--remote --fix`, seed 14 | Wiped, rolled-back and damaged disks; the new feed | 59 | 3.1M | Passed |
| Audit, `--remote`, seed 6 | Two hosts; partitions, pauses and gateway kills, in 26 epochs | 88 | 0.9M | Passed |
| Audit, seed 10 | The 512-bit round, forced on; garbage in a lane | 54 | 0.2M | Passed |
| Audit, `--upgrade-from` 0.5.0, `--fix`, seeds 101 and 102 | Data and client state of the old release | 22 | 2.3M | Seed 101 found the audit's own race; 102 passed after its fix |
| Audit, `--remote --grants --moving-band --prune`, seed 15 | Two hosts; 20 moves of the band | 22 | 1.1M | Passed |
| Audit, seed 20 | The 256-bit sweep, forced on; garbage in a lane | 16 | 0.2M | Passed |
| Audit, `--remote --fix`, seed 18 | Two hosts; the book's early promotion | 17 | 1.3M | Passed |
| [History checker](history-checker.md), pauses | Two lane directories | 4,000 | 0.1M | Passed |
| History checker, pauses, spinning | 14 epochs, and 1,245 revoked results | 3,600 | 1.7M | Passed |
| All five disks replaced in turn, with a kill during one backfill | `backup` refused the backfilling replica | 6 | 21M | Five equal trade records |

## Two runs that had timed out

| Run | Cause | Repeated at a load of about 65 |
|---|---|---|
| History checker, mixed faults | At a load of 160, the start and the faults used up the 240 s of my own timeout. The logs show elections and handovers until its last second. | Passed in 150 s, with 15 epochs. |
| `trades` through the feed after five backfills | The client leaves a replica that supplies under half of the outstanding steps in 10 s, and doubles that time. Each new replica must replay to the position first. Their feed threads waited for a CPU two thirds of the time. | 18.6M steps took 68 s on three replicas in turn, and equalled the rows of two directories. |

## The second set of redesigns

These checks cover the lazily linked book, the quiet rounds, zeroed segment files, the member list, and FIX sessions in the log. The load was 60 to 190.

| Found by | Bug | State |
|---|---|---|
| One failure in CI | [A resumed gateway renewed a registration of an ended session](bugs/renewal-outruns-end-of-session.md) | Fixed, and then replaced by binds |
| Reading | [The limiter of real-time threads could not preempt them](bugs/real-time-limit-cannot-preempt.md) | Fixed |
| Reading the new FIX guide, then real processes | A fill that a backup held as unreported was sent again after the restore, without PossResend. | Fixed |
| Reading | No simulator seed used zeroed files, because only a spinning replica enabled them. | Seeds from 1,000,000 on do, and find a planted bug. |
| Reading | A drop copy formats old trades with the present tick size. | A known issue at the time; the tick size is now in the log |
| The audit | [A false report of an applied BUSY request](bugs/audit-blames-damaged-lane.md) | Fixed in the audit |
| The audit | After a restore, the audit's FIX firm never repeated a reset whose Logon had been dropped. | Fixed in the audit |

The FIX bug lay where two features met: the log became the session store, so a restore now also rolls back the record of what a firm has been told.

| Run | Had | Result |
|---|---|---|
| The book beside the jar of 0.5.0 | 104M steps with rollbacks and snapshots; 88M of them with cache warming, and 24M with queries and snapshots that overlap further steps | Equal, as were 16M more after the book's later changes |
| Simulator, seeds 1,000,000 to 1,000,699 | 11,752 segments in zeroed files | Passed |
| A Python client, written from the binary protocol's page alone | Two hosts and gateways; kills, pauses, a wiped disk and prunes; 140,000 final and 71 revoked results and events | Equal to the log |
| `examples/binary/first_order.py`, 75 times in that run | The same faults | 74 correct results, and one clear error in a failover |
| That client, with a key directory for each process | Three replacements of a running or paused replica, four key rotations, and two sequencer kills | Equal to the log; each old replica stopped by itself |
| Six FIX firms that pick one of two gateways at each Logon, three runs | 25 faults: kills, stalls, partitions, old caches, revocations and a prune; 376 Logons | Reports equal to the log |
| Those firms on `88960cc0`, and a drop copy from step 1 | Four deleted caches, stalls and a revocation; 99 Logons | Reports equal to the log, and the copy's 177 trades equal to its firm's fills |
| `bench --via binary`, spinning | Two hosts; a paused and a killed sequencer, a killed gateway; 3.1M steps | History correct |
| `bench`, the open, spinning | Two failovers, a rolled-back replica, a killed client | History correct |
| `bench` on five real-time replicas that share two CPUs | 15.7M steps; a kill and two pauses | History correct, and no finality notice over 30 ms. The appliers got almost no CPU. |
| Audit, `--upgrade-from` 0.5.0, `--fix`, seed 103 | The import of a store; 19,802 FIX requests | **Failed** its 90 s for recovery, at a load of 180: the gateway's start and the import took 30 s each. All checks of the data passed. |
| The same command on `88960cc0`, at a load of about 80 | 14,186 FIX requests; 1.3M steps | Passed |
| Audit, `--fix --remote`, seed 18, on `88960cc0` | Two hosts and gateways; 7,984 FIX requests | Passed |
| Audit, `--restore --fix --remote`, seed 9 | Two restores and old disks; 37 faults; 50,493 FIX requests | **Failed** its checks of recovery and of two unfinished replays, and passed all others. The audit runs `key confirm` before any step, against the [manual](../docs/security.md#confirming-revocations-after-a-restore). A handover then ended that confirmation, so lane clients had no feed. The [command was at fault](bugs/key-confirm-ends-at-first-election.md). |
| Audit, `--spin --fix`, seed 35 | 12 recorders on the replicas' CPUs | **No verdict**: my timeout ended its check. FIX firms could hardly log on for the first 60 s, because each FIX message now waits for a replica's applier. |

### The reproductions of earlier bugs

Earlier model testers had left 128 scripts that each show one bug on real processes. On `f959b981`, which precedes these redesigns, 118 found no bug.

| Count | The other scripts |
|---:|---|
| 3 | Use a step that the product has refused since release 0.5.0. |
| 1 | Writes to an offset of the former lane format. An adapted copy had found no bug. |
| 3 | Ran into a timeout or missed a precondition on the loaded host, and show nothing. |
| 1 | Showed a revoked mass cancel in a handover, at a load of 120 and an election timeout of 25 ms. The sequencer had waited its ten timeouts for votes, as documented. On idle CPUs the result became final. |
| 1 | Opens a killed client's state of release 0.2.0 without a feed. The new lane format needs one for unanswered requests, and the error says so. |
| 1 | Expects a ClOrdID after the loss of a gateway's store. The quantities were right, and that store no longer exists. |

## Checks that had become weaker

When the FIX sessions moved into the log, four checks of the audit were relaxed to fit them.

| Relaxation | What it hid | Check now | Planted errors |
|---|---|---|---|
| The outages of both gateways were merged. | A pause of the other gateway excused a cancel within a session. | Each Logon records its gateway, and only that one's outages count. | A cancel beside a pause of the other gateway, or of an earlier or later session |
| Firms reset their sessions after a restore unasked. | A gateway that continues with reused sequence numbers | Each firm logs on with its old numbers until the gateway demands a reset. | A real gateway without that demand: 12 violations |
| Reports with ClOrdIDs from before a restore were discarded. | A fill that is booked twice, or one between the restore and the first Logon that is never reported | Each is a known report of a kept step with PossResend, or the only report of a new step. | A real gateway without PossResend: 80 violations; and eight doctored records |
| Any bind with the timeout 0 was accepted. | A registration that ends while its orders rest | No such step may leave a resting order, and only a FIX firm's bind may permit records. | Three doctored logs |

The upgrades from 0.1.0 and 0.2.0 had been removed too, in favour of stored fixtures. Those have no log that ended under load, and no client state, so the upgrades are back.

The first run with these checks found [a gap in the checker](bugs/audit-rejects-revocation-of-undelivered-event.md). The same seed, `--restore --fix --remote --seed 9`, then passed on `baad392a`.

`--spin` had never reached a verdict on the new round. With 20 idle CPUs it needs 165 s, of which 75 s are the check of 61M requests, and 9 GB of records. The earlier run had ended at a timeout and left its records in shared memory.
The process supervisor now deletes them, also after a SIGKILL.

The [history checker](history-checker.md) reported thousands of wrong results, because its reference book had the price band of release 0.5.0. With the rule rewritten from the [manual](../docs/matching.md#price-band) alone, it agreed on every step.

## The member runbook

A script followed [the runbook](../docs/members.md) with a network and mount namespace for each host, so each had its own address, key directory and cluster file. It copied only the files that a command named.
The audit's lane, remote and FIX recorders ran throughout, on the original cluster file. Beside each command one random process was killed, paused or cut off. One command in three was killed itself, and repeated.

One run replaced a running replica and two killed ones, rotated the keys of a replica and of the operator, and then killed and restarted every process. It passed all checks, with 296,000 final results and 15,902 FIX requests.
Five other runs reached no verdict, because the host's load was 150 to 290 and a command then took minutes. Every command that was given time succeeded there too, and each replaced process stopped by itself.

### The reproductions after the redesigns

The scripts ran again on overloaded CPUs, without the one that needs a spinning cluster. On `b5364f78`, 105 of 127 found no bug. None of the other 22 showed a fault of the product:

| Count | The other scripts | Result |
|---:|---|---|
| 5 | Missed a timeout or a latency limit at a load average of 150 to 340. | Each held when it was repeated. |
| 2 | Could not read the release as an unprivileged user. | Each held with that permission. |
| 12 | Rely on a gateway's store or `lane_directory`, on its answers without a sequencer, on the former lane format, or on a resume without a feed. | An adapted copy of each held. |
| 2 | Use a step that the product has refused since release 0.5.0. | No verdict |
| 1 | Needs a gateway to restart within 2.2 s. | No verdict |

Six adapted copies check the behaviour that the manual now documents, instead of the former one:

- A gateway waits for an unavailable archive, and then reports the fill.
- After a restore, a Logon that continues the lost session gets a Logout; the gateway used to exit.
- A fill is not repeated after a reset if the firm has confirmed it.
- A fill of another program before the Logon is not attributed to a FIX order; it is no longer reported at all.
- A report in the sequence gap of a killed gateway arrives on a ResendRequest.
- A client of release 0.2.0 with unanswered requests opens its state with a feed.

On `402fd8e9`, with four CPUs of its own, one run did all of the following, beside 16 faults and five killed commands:

- It replaced a replica, a pinned sequencer, and a gateway.
- It added a sequencer and a gateway, and removed that sequencer while it was pinned, and gateway 0.
- It rotated the keys of a sequencer, a replica and the operator, and pinned the lead four times with `handover --to`.
- It then killed and restarted every process but the FIX firms.

All checks passed, with 1.8M final results and 148,790 FIX requests. The firms knew the later gateways' addresses from the start, and had a certificate that named all of them.

## The final checks

These ran on `402fd8e9`, within 21 minutes on 20 CPUs. The manual has the results of the [audit](../docs/audit.md#result) and of the [simulator, models and fuzz targets](../docs/verification.md#results).

| Run of the [history checker](history-checker.md) | Had | Result |
|---|---|---|
| `mixed`, spinning at 5 µs | Two lane directories; 18 epochs with steps; 295,000 steps | Passed |
| `damage`, sleeping | Two lane directories; damaged replicas | Passed |
| `hosts`, sleeping | Reboots of sequencer hosts | Passed, and reported its 13 planted errors |

| Found by | Bug | State |
|---|---|---|
| 5 of 200 simulator seeds with gateway records | [A backlog of records makes every order of its session BUSY](bugs/record-backlog-starves-orders.md) | Fixed |
| 1 of 800 simulator seeds | [A standby exits beside two disks from before a restore](bugs/standby-exits-beside-two-old-disks.md) | Open |
| 30 s of fuzzing | [A remote client loops for ever at the largest step number](bugs/remote-client-loops-at-largest-step.md) | Fixed |

None of the three has a test yet. All came from tools that the project already had, on new seeds and inputs. They should run after each redesign, and not only at the end.

jcstress pins its threads to CPUs 0 and 1 whatever `taskset` says. It shared them with an audit, which then took 12 minutes, so I ended it after 20 of its 56 configurations.

Not run on this commit: the five largest Spin searches, the audit's damaged lane, a restore with prunes, a spinning restore or upgrade, a recorded load of 40M requests/s, separate machines, real power loss, and a drop copy during faults.

## Tests and checks that could not fail

Each of these fixes was reverted in a copy of one class, to see whether its test fails.

| Test | Reverted | Result |
|---|---|---|
| `ApplierLagTest` | The limit, the spare replicas, their selection, and the minimum rate | Each fails one to four cases. |
| The same | The rate during a pause | **Passed**, because its load was below the minimum rate. A second load now fails. |
| `ApplierReportTest` | The copy of a vote's report | Fails |
| `LaggingStandbyHandoverTest` | The wait of a retired sequencer | Fails |
| `CpuExchangeTest` | The load by shedding, and the standby's offer | Each fails. |
| `LazyLinkTest`, the thin best level | The leaves that a review always reads | **Passed**, because it ended before the review. It now has 1,000 commits, and fails. |

These checks had accepted more than the manual permits. Each of the audit now rejects a doctored record.

| Check | Had accepted | Requires now |
|---|---|---|
| A cancel that an earlier epoch of the host decided, in the audit | A silence while another host led | That its host can have led when the timeout had passed |
| The same in the simulator | Any number of repeats | One repeat in each later epoch |
| `set_tick_size` | Any such step | A gateway's size, which differs from the logged one |
| A first response after a resume | Any for the firm and id of an unanswered request | An interrupted poll, the request's price and quantity, and one delivery by each client |
| A final rejection after a resume | One with the step of another result, or without a request | The same result again, or an open request |
| A repeated FIX report | One that a Heartbeat within a session had confirmed | Some firms have HeartBtInt 1, and follow each Heartbeat with a TestRequest, whose answer shows that it is stored. |

The simulator's check also found a planted decision that outlives its registration, but in none of the first 24 seeds, so that search is not part of the tests.

`FeedCommandsTest` cannot expect a refused prune while all replicas run: a new venue has a step, and the first timed snapshot follows after 12 s. A unit test has that case.

## Two failures without a record of their cause

- A benchmark's [history check failed](spare-capacity.md) on requests for other lanes' firms. By reading, the check counts each such rejection for lane 0, because the log holds it with the firm 0. The benchmark never sends one.
- `RestoreTest` timed out once at a load average of 150, and its output was not kept, so its cause stays unknown. Its only wait allows a minute for seven restarted JVMs. At such a load, the start of a cluster took 34-44 s, and that of a gateway 60 s.

## Gaps that a review of the checks found

Models that had written none of these changes read them. Two gaps in the checks of a resume are [closed](bugs/audit-rejects-revocation-of-undelivered-event.md). These remain:

- `HandoverCommandTest` and `RollingUpgradeTest` have an election timeout of 10 s instead of 1 s, so they no longer notice a stall of 1-10 s. `MemberCommandTest` has 1 s again, and kills replicas without a wait for health.

## Testers of `7a12c687` and of the fixes that followed

All testers were models, and ran real processes on a machine with a load average of 100-370. So none judged the two time bounds.

| Commit | Part | Finds | What held |
|---|---|---|---|
| `7a12c687` | The core, with a record checked against every promise | 2 | Two spinning runs at 40M/s with kills, pauses, a handover and a wipe: 1.67 billion requests, whose 179M steps equalled a reference book |
| | Gateways and remote clients | 3 | 2.2M fills of stalling makers; 24 takeovers during a large Logon |
| | The operator's tools | 3 | A rolling upgrade from 0.6.0, back, and through `upgrade finish`; three restores across both releases |
| `73f0418f` | The election beside damaged replicas, the relay and the backfill | 4 | 76 rounds of damage, wipes, rollbacks and power losses lost no final step. Half of them waited. |
| | Due cancels, another program's fills and the default listener | 5 | No early cancel in 34 faults; 226 logged requests were each answered once |
| `1c877e7b` | The ingress, a long close and a gateway's feed | 2 | 2.6M responses equalled the log; five closes of 1.5-2.7M orders |
| | Upgrades, incarnations at gateways, and snapshots | 0 | Three upgrades from 0.6.0; forced elections, restores and a rehearsal under running gateways |
| `56f61165` | Three further election rules | 1 | 59 power losses with damage and interrupted elections |

One result is unexplained. In one of the three upgrades, a lane session lacked 4,178 events, apparently from the kills of the sequencers on. Its data was not kept, and the other two runs did not repeat it.

One of these testers read the changes to existing tests. It found no changed seed and no relaxed rule of a checker, but these tests are less strict:

- `UpgradeTest` overrides `onStepsRevoked`, and `ResumeCallbackTest` lost eight cases, because the default listener now throws there.
- `FeedCommandsTest` accepts any count of archived segments.
- The audit starts its faults only after the C client's first result, so none hits its first connection.
- `LaneMonitorTest` has a monitor that samples 1 ms late only with the sleeping bound of 20 ms. With 5 µs, such a monitor sees no timely request, and reports no stall.

## The stale cache, beside a gateway that queries every replica

The script for [a Logon at a gateway with a stale cache](bugs/stale-cache-drops-disconnect-cancel.md) pauses the replicas that feed the gateway. It took each replica that sent bytes to the idle gateway for such a feed.
A gateway now asks all five for their status, so the script missed its precondition of one or two.

An adapted copy counts the data segments of each connection for 0.5 s, and selects the replicas that send at least two more than they receive. A status has one answer for each request, and a feed sent 8 to 10 segments for 2 or 3.
The faults and the check are unchanged. The copy showed the bug on release 0.6.0 in its first attempt, and held in all five attempts on `c47fdbcd`.

## A review of the changes to tests up to `c47fdbcd`

A model that wrote none of them read these changes.

| Change | Verdict |
|---|---|
| `51fb8136`, `97f53bc6` and `5894c87b` | They change no existing test. The first adds two, and the others add none, because an unchanged scenario had failed. |
| `45887b38` replaces an expected failure of `NetworkRegistrationTest` | **Narrower.** The former test's second program was a FIX Logon, which the fix exempts. Its body still failed on `c47fdbcd`: after a gateway's exit, that Logon takes the firm from a client that polls at the other gateway. `fixLogonGetsTheFirmOfALostGatewayWithinTheRebindTimeout` now states that as intended. The new tests have only binary clients, and require the exact cause of the refusal. |
| `bindInAPausedGatewayDoesNotReplaceALaterClient` ends its first client before the pause | As strict. Its assertions are unchanged, and `PlantedBugTest` requires it to find the old challenge. Without the change, the rebind timeout would let that challenge expire. |
| `firmThatReturnsJustAfterItsCancelGetsNoOrderInBeforeItsNextBind` has 12 returns at varying phases, instead of 6 | Stricter. Its seed and its checks are unchanged. |

Two checks stay as they are, because the stricter form depends on timing. A timed snapshot changes the count of segments in `FeedCommandsTest`. With an election timeout of 1 s, a stall of the host would be a failover in `HandoverCommandTest` and `RollingUpgradeTest`.

Of the three election rules of `f9826562`, one now has a model: a replica with the first epoch keeps its state, whatever its restore id is. `FORMER_ENDS` already had the quorum with three damaged replicas, but no model selects an incarnation from them.
The election that the operator forces past an unreadable block has none, because it gives up the property that the models assert.

## Drop copies, mixed firms and member changes in the audit

Each new scenario ran against the servers and the client library of `82712a5c`. For that, the audit's three references to the logged tick size were removed.

| Option | Planted errors | On `82712a5c`, without faults |
|---|---|---|
| `--drop-copy` | 20 doctored records | A price of 100.05 instead of 10005, in the former tick size |
| `--mixed` | 21 doctored records | No FIX report of the binary orders' fills. The run did not show the missing label of a large id. |
| `--members` | 5 doctored records | A gateway that was removed and brought back served no order, although `status` was healthy. `trades` also had a replaced order's former labels. |

The first run missed the wrong price. A firm's first bind had timed out, so its FIX orders had moved its ids beyond the range of that bug. A firm now repeats that bind until it succeeds.

The runs on this release had four shared CPUs, at a load average of 120-240, and mostly a reduced `--load`. None found a wrong answer or a lost result.

| Options besides `--fix` | Seed | Had | Result |
|---|---:|---|---|
| `--members --mixed --drop-copy` | 17 | 28 faults; a replaced replica, and three changes of gateways; 4,887 binary results; 52,190 copies | Passed |
| `--remote --mixed --drop-copy --prune` | 7 | 34 faults; 1,370 binary results; 18,103 copies; 45 pruned segments | Passed |
| `--restore`, with the new check of each fill's labels | 11 | 39 faults; two restores | Passed |
| `--mixed --drop-copy`, with the default load | 1 | 24 faults; 391 binary results; 7,898 copies | **Failed** its 90 s for 60 orders of each FIX firm; many were `stale` or `busy`. All checks of the data passed. |
| `--members` | 1 | 50 faults; six changes of all three roles | **Failed**: the seventh command took over 90 s, and then succeeded. The checker also rejected the documented `add_firm` of firm 0, which it now permits. |
| `--members --mixed --drop-copy` | 15 | Two lane directories; a replaced replica | **Failed** its wait for a healthy `status`, which was right. A recorder changes hosts after 1.5 s without a result, and one trading session was not ready within that time for 200 s, from before the first fault on. A second run repeated that. With that seed and no scenario, both sessions traded within seconds. The cause is unknown; the load is the likeliest. |
| The same | 12 | An election timeout of 150 ms, beside a second cluster | No verdict: I ended it before its first fault. |

On eight CPUs of a quieter machine, seed 15 with all three options and `--duration-s 8` passed on `bd10f42b`.

## Testers of `c47fdbcd` and of the last fixes

All testers were models, and ran sleeping clusters on a machine with a load average of 60-290. None judged the two time bounds.

| Commit | Part | Finds | What held |
|---|---|---|---|
| `c47fdbcd` | The core, with a record checked against every promise | 3 | 2.7M steps with 177 kills of sequencers; five rolling upgrades from 0.6.0, none of which repeated the 4,178 missing events |
| | Gateways and remote clients | 4 | 2.1M binary and 205,000 FIX requests under 166 faults and controls |
| | The operator's tools | 2 | 91,000 FIX fills equalled `trades`; restores across both releases |
| `5577a48a`, with the fixes through `51ca81c8` | Damage and forced elections | 2 | 25 forced elections and 49 rounds of damage lost no readable step. |
| | Reservations and pauses of a gateway | 4 | 72 binary sessions in nine patterns of pauses |
| | Large ids, closes and other programs' orders | 2 | 25 ids up to 2^63 - 1; a venue with gateways of both releases |
| `194b3e0e` | Rebinds and the link of an old gateway | 1 | 34 faults of a gateway during an outage |
| | The rebuilt book, with a record checked against every promise | 2 | 640,000 steps in about 300 epochs |
| `bd10f42b` | The two fixes of those finds | 1 | Closed segments deleted on up to five replicas; 17 prunes under load |

Of these 21 finds, 18 are fixed, and three are known issues. Several were regressions or gaps of the fixes just before them. These observations have no script or test:

- With receive buffers of 32 KB, two pauses of a gateway 40 ms apart canceled the orders of two polling clients, once. A full socket keeps the arrival time of its last input.
- A snapshot between the cut of a forced election and its new epoch left that replica `conflicting`, also after a restart. It gave no wrong answer.
- A scheduled repair leaves the blocks behind its cut in their file, but peers cannot fetch them.

### The testers' earlier scripts

All 236 scripts that need no spinning ran on `c47fdbcd`, and 214 held. On `bd10f42b`, the seven spinning ones held, and so did 115 of 119 others, which included every script for a bug of release 0.6.0.

| Did not hold | Why |
|---|---|
| 14 older scripts | They rely on a former store, format or behaviour, and were not adapted again. |
| Four scripts on `c47fdbcd` | The machine was overloaded. They held on `bd10f42b`. |
| `sigterm-during-warm-up` | It needs eight CPUs, and held on twelve. |
| `session-poll-blocks-until-disconnect` | It waits for `status` to call a replica with a blocked applier `synced`. A copy that also accepts `lagging` held. |
| `stale-cache-drops-disconnect-cancel` | Its adapted copy held. |
| `lost-state-file-gives-no-revocation` | It demands a callback that names an order that nothing has stored. Its client overrides `onStepsRevoked`, and gets the revoked range. |

The first audits of upgrades from 0.6.0, 0.5.0 and 0.4.0 failed, on four overloaded CPUs. In the first, the checker rejected the FIX binds of 0.6.0, which it now accepts. In the second, the gateway took 80 s to start.
In the third, a client started before its sequencer had upgraded the lane directory. The same seeds passed on six CPUs. A spinning audit of `bd10f42b` has no verdict, because it was ended during its check, after 330 s.
