# A resume point with over 4,096 epochs could miss a restore

- **Found by:** a model reviewer of the promises suspected it; a model developer's test confirmed it.
- **Symptom:** If an epoch began at or after the resume step, a client or gateway continued in a restored history without an exception.
- **Cause:** Removing that epoch from the full ring would have brought overwritten entries back, so `KnownHistory.truncate` forgot the whole history.
- **Fix:** The count's word also holds the oldest valid index, in a half that was 0. The oldest entry stays even if it follows the resume step, so a restore before it gives the last common step 0.
- **Test:** `HistoryVerifierTest.detectsARestoreInAHistoryThatExceedsItsCapacity`, whose five cases failed before the fix.
- **Reproduction:** There was no script.
