# A prune listed the whole archive for each segment

- **Found by:** an independent model tester, by reading.
- **Symptom:** One request listed and sorted the archive 128 times, so its time grew with the archive, towards the command's timeout.
- **Cause:** The check that a segment's copy still exists used a listing.
- **Fix:** It looks up that one name.
- **Cost:** None.
- **Test:** `LogArchiveTest.pruneDoesNotListTheArchiveForEachSegment`, which fails without the fix.
