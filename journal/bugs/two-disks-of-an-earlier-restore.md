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
| **Wait, and name the disputed steps** | Chosen first. It removes one condition from `IncarnationSelector`. |

**Cost.** One rollback now needs the operator, if it goes back to before the restore's first epoch while two other replicas have never received that epoch. A wiped disk in the same place does not.

**Second fix.** An election still [adopted the first epoch of a single disk that had no step](adopted-epoch-start-of-earlier-restore.md), and a later disk of that restore then passed for a member.
The [restore id](../restore-id.md) of the first option ends that, and the wait, except for directories of release 0.6.0.

**Tests.** `IncarnationTest.diskOfAnEarlierRestoreIsRefusedAfterItsEpochStartWasAdopted` was an expected failure. It, `epochStartOfAnEarlierRestoreOrForcedElectionIsNotAdopted` and
`twoCopiesOfTheFirstStepsAfterARestoreAreAdoptedBesideAnUnusedDirectory` fail if the ids are not compared. `RestoreScenarioTest.twoDisksOfAnEarlierRestoreAreRefusedAfterAnInterruptedFirstElection` shows the first fix.
