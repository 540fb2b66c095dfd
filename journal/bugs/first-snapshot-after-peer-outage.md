# After an outage of its peers, a replacement installed the first snapshot that was offered

- **Finder:** an independent model tester of the election fixes.
- **Effect:** The replacement permanently lacked final steps that a running peer had.
- **Cause:** A count of four failures stood for "every peer was asked", but refused connections counted too.
- **Fix:** The count is gone. A replica accepts only an offer that the peer also made on its previous connection, so every other peer was tried in between. **Cost:** one more round of requests after an outage.
- **Test:** `ProgressTest.aReplacementInstallsTheOldestSnapshotOfAnyPeer`, seen to fail before the fix.
- **Reproduction:** The script passes on real processes.
