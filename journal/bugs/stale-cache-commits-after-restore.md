# A gateway committed from a cache that a restore had made invalid

- **Found by:** `FixSimulationTest`, in one of its first 20 seeds with restores.
- **Symptom:** Every gateway stopped with `has commit 228 of firm 2, but expected 212`, and again at each start, because that commit was in the log.
- **Cause:** An owner starts once its cache has reached the step of its fence. A restore numbers the steps again, so a cache of the lost history had passed that step already. The gateway had bound the firm
  before its feed showed the restore. That needs a gateway that was paused between its check of the feed and its bind, or a restore within a second.
- **Fix:** The owner also waits until the feed has named the fence's epoch. A feed that names it has been checked against the cache.
- **Test:** `TakeoverTest.aGatewayThatHasNotReadARestoreCommitsNothingFromItsCache`. It failed before the fix.
