# Four directories from before a restore elected beside a restored one

- **Finder:** an independent model tester of the known issues.
- **Effect:** The cluster served the old incarnation, and advised emptying the only replica with the new final steps.
- **Cause:** The selection passed over a later generation that had no quorum.
- **Fix:** While a connected replica has steps of a later generation, only three synced replicas elect, and the log names that replica. One stray disk of a trial restore therefore blocks elections until it is moved away. A disk of an earlier incarnation counts as empty without storing a promise, so four restored replicas still elect beside it. **No fix** for five old directories on rebooted hosts: every input of every server then equals that of a cluster which lost power and was never restored, and that one must elect. Only clients that kept their state notice.
- **Test:** `IncarnationTest.fourOldDisksWithCurrentHostRecordsElectNobodyBesideARestoredOne`. It fails with the fix reverted. `fiveOldDisksElectNobodyAfterAReboot` is expected to fail.
- **Reproduction:** Holds on real processes.
