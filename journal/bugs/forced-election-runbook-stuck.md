# The runbook for three lost disks ended in an unavailable cluster

- **Finder:** an independent model tester of the operator's tools.
- **Effect:** A restart at the logged last step left three replicas empty.
- **Cause:** The step was logged at the election, before any replica had copied the log, and the override ended there too.
- **Fix:** The override lasts until the epoch is final, when three replicas are synced. Only then is the last step logged.
- **Test:** `ForcedElectionTest.reportsItsLastStepOnlyWhenARestartNeedsNoOverride` and `isRepeatedIfItsEpochDoesNotBecomeFinal`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
