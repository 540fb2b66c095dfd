# Two disks of an earlier restore brought its lost steps back

**Found by** the simulator, seed 2600 on d7e6cd3, as `DIVERGENCE`. It was not run on real processes.

**How it showed.** A backup was restored a second time, and the first elections were interrupted. Two replicas then came back on disks of the first restore. The next
election adopted that restore's 665 steps, and with them its `key confirm`. The second restore had no step yet, so no final one was lost.

**Cause.** Both restores use the same generation, and only the first final epoch names an incarnation. The five disks equal those of a cluster in which two replicas
have the first restore's steps, one was rolled back and two lag. That cluster must keep the steps.

**Wrong guess.** This was long taken to need an id in the restored directories. But "must keep the steps" does not mean "must elect": waiting is safe in both cases, and a single such disk already caused a wait.

| Option, by reasoning | Result |
|---|---|
| A random id in each restored directory, which the first epoch lists | It tells the two cases apart, but changes the stored state and the election's messages. |
| Adopt the steps in a new generation, which needs a new `key confirm` | It ends only the leak of the key. If that election is interrupted, its granters look like restored directories. |
| **Wait, and name the disputed steps** | Chosen. It removes one condition from `IncarnationSelector`. |

**Cost.** One rollback now needs the operator, if it goes back to before the restore's first epoch while two other replicas have never received that epoch. A wiped disk in the same place does not.

**What remains.** An election still [adopts the first epoch of a single disk that has no step](adopted-epoch-start-of-earlier-restore.md), and both restores then have the same id. If a second disk of the earlier restore returns afterwards,
it passes for a member. Once a replica knows the new cluster's own epoch to be final, no election succeeds until that disk is emptied. Before that, its steps come back. That needs two interrupted elections, and old disks from two different times.
Ending it needs the id of the first option, or an election that discards an epoch which may be final.

**Tests.** `RestoreScenarioTest.twoDisksOfAnEarlierRestoreAreRefusedAfterAnInterruptedFirstElection` was an expected failure. `IncarnationTest` follows both remedies, which failed before the fix, and
`diskOfAnEarlierRestoreIsRefusedAfterItsEpochStartWasAdopted` is expected to fail. The simulator no longer excludes a second disk of an earlier restore.
