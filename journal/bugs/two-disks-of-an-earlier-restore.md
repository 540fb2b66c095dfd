# Two disks of an earlier restore bring its lost steps back (open)

**Found by** the simulator, seed 2600 on d7e6cd3, as `DIVERGENCE`. It was not run on real processes.

**How it showed.** A backup was restored a second time, and the first elections were interrupted. Two replicas then came back on disks of the first restore. The next
election adopted that restore's 665 steps. The second restore had no step yet, so no final one was lost.

**Cause.** Both restores use the same generation, and only the first final epoch names an incarnation. The five disks equal those of a cluster in which two replicas
have the first restore's steps, one was rolled back and two lag. That cluster must keep the steps.

**Fix.** None. The restored directories would need a common id, but `restore` runs on each host by itself. The simulator has always excluded a second such disk. That exclusion now lasts
until the first one's replica is synced or wiped, as on 4f839d1; for a time it had ended when that replica joined an epoch.

**Test.** `RestoreScenarioTest.twoDisksOfAnEarlierRestoreAreRefusedAfterAnInterruptedFirstElection` is expected to fail.
