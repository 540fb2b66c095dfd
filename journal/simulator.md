# The deterministic simulator

## Problem

The promises must hold when a process stops between any two shared-memory accesses or inside a
flush, while links and disks fail too. Real processes reach such points by luck, and never twice.

## Suspending a thread inside a call

| Option | Result |
|---|---|
| Run other agents from inside the access | Not built. Suspensions would have to end in reverse order, and five overlapping flushes do not. |
| One thread per agent, handed a turn for each duty cycle | Not built. Most duty cycles are idle, and each would pay for a thread switch. |
| `jdk.internal.vm.Continuation` | Not built. It is an internal API and needs another JVM option. |
| Agents run as plain calls; a suspended one keeps its virtual thread, and a new thread continues the event loop (chosen) | Only a real suspension pays for a switch. |

A seed costs 46 ms of CPU time for about 160 ms of simulated time. Its price: a thread that is
suspended while it holds a monitor would deadlock the run if another agent waited for that monitor.
No two agents do that. Pruning could, so the simulator prunes only between duty cycles.

## A passing simulator that saw almost nothing

The first version checked only what clients and replicas exposed. It found no consensus bug in
24,000 seeds. Planted bugs showed how little that meant.

| Planted bug: failing seeds per 1,000 | Visible effects only | With `QuorumCheck` and `SWAP_MAJORITY` | Also `ISOLATE_EACH_WINNER` and fault groups |
|---|---|---|---|
| Vote before the flush | 1.3 | 927 | 934 |
| Count votes for old-epoch blocks | 0 | 314 | 422 |
| Elect by log length | 1.3 | 2 | 4.5 |
| Wiped replica votes | 22 | 15 | 33 |
| Restarted replica votes | 2 | 3 | 18 |
| Ignore a promise | 4 | 6 | 25 |
| Count empty granters | 0 | 0 | 2.5 |
| Rejoin without a new block | 0.7 | 1 | 5.5 |

The columns had at most 1,500, 1,000 and 2,000 seeds per bug, so the small rates are rough.

- **Check the rule, not only its damage.** An early vote harms nobody unless the power fails within
  microseconds. `QuorumCheck` compares each finalization with what the disks have flushed, and each
  adopted log with what earlier epochs finalized.
- **Uniform faults rarely make logs diverge.** Blocks go to all five at once, and a healed link
  delivers what it held back. Truncations rose from 0.10 to 0.48 a seed with faults that cut off each
  winner in turn and drop the held frames.
- **The code's second defence hides bugs.** A standby refuses a log that lacks a block which it knows
  to be final. `SWAP_MAJORITY` therefore restarts the standbys.
- A grant before its promise is flushed was planted too, and no seed of 1,500 exposed it in the first
  version. The rejoin rule keeps a replica with a lost promise from voting, so no final block is lost. The
  harm is that one sequencer can win the same epoch twice, if every granter loses its promise and the winner
  restarts. A scenario cuts all power at the moment of the win, and catches that. It must drop every unflushed
  write: with random tearing, 30 repetitions caught the bug on one build and missed it on the next.

## Bugs found

| Where | Rate | Cause | Fix |
|---|---|---|---|
| Client, P6 | 64 of 20,000 seeds | A client was killed after the callback of a FILLED response, and before it stored its cursor. The step was revoked with the host. The next process reported the request as BUSY, so the fill was never revoked. | A response is stored before its callback, and a repeat comes from the state file. |
| Client, P1 | 10 of 20,000 | A client was killed between storing its published count and publishing. It moved to another host and back, and its sequence numbers went backwards. | A resumed client completes the interrupted publish. |
| Replica catch-up | 1 of 100,000 | A replica installed the snapshot of the first peer that lacked its next block, though another had it. Installs spread, and history that nobody had pruned left every feed. | A replica accepts a snapshot only after it has tried all four peers. |
| Sequencer, liveness | Seen in traces | After a cold start with slow flushes, the winner saw the votes before the replicas' status, resigned and was elected again. | The timer for too few synced replicas starts once the epoch-start block is final. |

Two failures were the simulator's own. A client that was moved while its host was down never started.
An injected flush failure fired after the faults had ended, during an operator override, which then
ran with four replicas and lost steps as documented.

The catch-up fix made snapshot installs rare in seeded runs (from 33 to 0.9 per 1,000 seeds), because one
replica always keeps the whole history there. A scripted test interrupts twelve installs instead.

## Runs that must wait

Two empty replicas and one restarted replica block elections by design. About a tenth of the runs
ended there and skipped their final checks. The simulator now applies the operator's override with
all five replicas present, which can lose nothing within the fault model, and runs every check.

## Counts of release 0.1.0

These were measured on commit `644154a`.

`bin/novara simulate --seed 1 --runs 100000` found no violation. It took 2 min 38 s on 32 shared
virtual AMD EPYC cores, or 49 ms of CPU time a seed.

| Exercised | Count | Injected | Count |
|---|---:|---|---:|
| Final results | 36,309,135 | Sequencer kills | 194,352 |
| Revoked results | 572,280 | Sequencer pauses | 130,872 |
| Revoked fills and other events | 358,195 | False reports of a sequencer's exit | 137,680 |
| BUSY responses | 58,553,222 | Client kills | 47,853 |
| Lost rounds, rolled back | 564,607 | Replica kills | 120,550 |
| Elections | 668,555 | Power losses of one replica | 189,395 |
| Epochs in final logs | 409,819 | Power losses everywhere | 46,363 |
| Log truncations | 39,639 | Wiped disks | 127,970 |
| Catch-ups from a peer | 222,012 | Rolled-back disks | 93,447 |
| Damage found by a running replica | 409 | Flipped bits | 46,578 |
| Snapshot installs | 72 | Full disks | 114,997 |
| Client moves between hosts | 136,575 | One-way partitions | 127,507 |

At most two replicas have lost data at a time. If that makes the cluster
wait (10,242 times), the run applies the operator's override with all five replicas present.

Each planted bug ran on up to 2,000 seeds.

| Bug | Failing seeds | The test uses |
|---|---:|---|
| Vote before the flush | 93% | Seeds |
| Count votes for blocks of an old epoch | 42% | Seeds |
| Skip the book's rollback | 29% | Seeds |
| Ignore a lost compare-and-set | 27% | Seeds |
| Keep revoked steps in a sequencer's book | 12% | Seeds |
| Keep the responses of a rolled-back round | 6% | Seeds |
| Decide FINAL by step, without the epoch | 5% | Seeds |
| Let a wiped replica vote | 3% | A scenario |
| Ignore a promise | 2% | Seeds |
| Let a restarted replica vote | 2% | A scenario |
| Rejoin without a new final block | 0.6% | A scenario |
| Elect by log length | 0.5% | A scenario |
| Count empty replicas in an election | 0.3% | A scenario |
| Grant before the promise is flushed | Not measured | A scenario |

Each fuzz target ran for 180 s on one shared virtual CPU. `FixMessageFuzzer` ran on 0.2.0.

| Target | Inputs run |
|---|---:|
| `LaneFuzzer` | 22,130 |
| `FrameFuzzer` | 8,110,052 |
| `HandshakeFuzzer` | 14,439,494 |
| `ReplicationMessageFuzzer` | 1,450,632 |
| `SequencerMessageFuzzer` | 146,143 |
| `FeedServerFuzzer` | 232,251 |
| `FeedClientFuzzer` | 13,100,759 |
| `FeedResultFuzzer` | 12,114,844 |
| `BlockFuzzer` | 2,262,499 |
| `DirectoryFuzzer` | 111,409 |
| `BookSnapshotFuzzer` | 844,665 |
| `FixMessageFuzzer` | 17,580,968 |
