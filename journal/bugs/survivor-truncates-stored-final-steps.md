# A restarted replica truncated blocks that its files record as final

- **Finder:** an independent model tester of the known issues.
- **Effect:** After two rollbacks elected a shorter log, the last holder of five final orders truncated them at level INFO.
- **Cause:** `ReplicaDirectory.open` took the final position from the newest snapshot alone.
- **Fix:** A start also loads the position that the flush groups record, from the intact segments only: after a gap, a superseded segment can hold other blocks. The replica is then `conflicting`, and names the steps. It costs one binary search at a start.
- **Test:** `LogBoundsTest.aStartLoadsTheRecordedFinalBlock`. It fails with the fix reverted. `StoredFeedTest` truncated a final block after a restart, and now expects the refusal.
- **Reproduction:** Holds on real processes.
