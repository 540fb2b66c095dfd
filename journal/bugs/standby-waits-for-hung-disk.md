# One replica with a hung disk kept a restarted standby without a book

- **Finder:** an independent model tester of the core.
- **Effect:** The standby stayed at step 0.
- **Cause:** A standby's request had no timeout until its first response.
- **Fix:** It times out once the source has reported the block as final and the wait for a fresh snapshot has passed. A pause of the standby no longer restarts a snapshot download through the presence timeout.
- **Test:** `ProgressTest.aStandbyLeavesASourceWhoseReadsBlock`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
