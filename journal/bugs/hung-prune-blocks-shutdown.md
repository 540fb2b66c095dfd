# SIGTERM does not end a replica whose prune hangs

- **Found by:** an independent model tester of the archive.
- **Symptom:** The replica stops answering, logs nothing, and does not exit. SIGKILL and a restart work.
- **Cause:** `AgentThreads.close` joins `feed-archive` without a timeout.
- **Fix:** Open, and none was tried. A timeout alone is unsafe: the shutdown then frees resources that the blocked thread uses.
- **Test:** `HungArchiveTest.shutdownDoesNotWaitIndefinitelyForAPrune` is expected to fail.
