# Damage to the last commit's identity record was reported as an old copy

- **Found by:** an independent model tester of the fix for ClOrdIDs that resemble that record, in 2 of 2 runs.
- **Symptom:** After a flipped bit in the cluster id, the recovery discarded a flushed commit, and the gateway exited as for an old copy.
- **Cause:** The check finds commits by a pattern, which that fix had extended to the cluster id.
- **Fix:** The id may have any bytes. It costs nothing.
- **Failed attempt:** Also accepting the id without the text before it. The next tester showed that a ClOrdID could then hold the pattern, and disable the check.
- **Later:** Damage to the rest of that record hid the commit too. The check now also compares the markers with the last intact commit, and leaves the file unchanged. A torn old copy gets the same refusal, whose remedy suits both. `OldStoreTest.damageToTheLastCommitsStoreIdIsRefused` failed before that.
- **Test:** `StoreTest.damageToTheLastCommitsClusterIdIsRefused`. Its damage failed before the fix, and its ClOrdID with the failed attempt.
