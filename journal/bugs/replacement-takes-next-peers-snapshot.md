# Replacements skipped steps that another peer still had

- **Finder:** an independent model tester of the [fix for replacements](replacements-lose-unarchived-steps.md).
- **Effect:** Each replacement copied the peer with the next index. If that one's log began later, five replacements in turn spread its gap to all replicas.
- **Cause:** A replica accepted the first snapshot that was offered after one round of its peers.
- **Fix:** It remembers each peer's offer, and takes the oldest. **Cost:** up to three more requests.
- **Test:** `ProgressTest.aReplacementInstallsTheOldestSnapshotOfAnyPeer`, seen to fail before the fix.
- **Reproduction:** The case with a damaged snapshot holds on real processes. The case with a prune under load had [another cause](archive-ends-before-peers-snapshot.md).
