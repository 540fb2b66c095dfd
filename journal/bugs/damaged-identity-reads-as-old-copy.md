# Damage to the last commit's identity record was reported as an old copy

- **Found by:** an independent model tester of the fix for ClOrdIDs that resemble that record, in 2 of 2 runs.
- **Symptom:** After a flipped bit in the cluster id, the recovery discarded a flushed commit, and the gateway exited as for an old copy.
- **Cause:** The check finds commits by a pattern, which that fix had extended to the cluster id.
- **Fix:** The id may have any bytes. It costs nothing.
- **Failed attempt:** Also accepting the id without the text before it. The next tester showed that a ClOrdID could then hold the pattern, and disable the check.
- **Still open:** Damage to the rest of that record hides the commit. `StoreTest.damageToTheLastCommitsStoreIdIsRefused` is expected to fail. Not built: comparing the markers with the last intact commit, which must tell damage from a torn old copy.
- **Test:** `StoreTest.damageToTheLastCommitsClusterIdIsRefused`. Its damage failed before the fix, and its ClOrdID with the failed attempt.
