# A flipped bit in the last flush group of two replicas lost a final step

- **Finder:** an independent model tester of the known issues.
- **Effect:** Both took the defect for a torn write, and four replicas elected without the third copy.
- **Cause:** A replica cannot tell a torn write from later damage, so each was a rollback, of which the rule tolerated one.
- **Fix:** The [election rule](two-rollbacks-lose-final-step.md) tolerates two. Damage that the stored end of the log or the host record reveals makes the replica empty.
- **Test:** `RollbackTest.twoRolledBackDisksWaitForTheLastCopy`. It fails with the old rule.
- **Reproduction:** Holds on real processes.
