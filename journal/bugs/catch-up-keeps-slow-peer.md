# A replica never caught up from a peer that was slower than the log

- **Finder:** a model review of the catch-up timeouts.
- **Cause:** It left a peer only after a timeout or an unusable response.
- **Fix:** It also moves on if a peer supplies less than half of the allowed rate for 100 election timeouts.
- **Test:** `ProgressTest.aReplicaLeavesAPeerThatIsSlowerThanTheLog`, seen to fail before the fix. Not shown on real processes.
