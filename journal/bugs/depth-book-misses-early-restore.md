# A `DepthBook` missed a restore before its first poll

- **Found by:** reading; a model developer's test confirmed it.
- **Symptom:** The book kept the levels of lost steps, applied the restored venue's steps to them, and was current.
- **Cause:** A page of the snapshot names only its step, and the subscription accepted any incarnation.
- **Fix:** The book asks `FeedQueries.getIncarnation()` before its first page. `poll` throws `HistoryDivergedException` if another incarnation replaced a step of any page.
- **Cost:** One more query and handshake when a book is opened.
- **Test:** `DepthBookTest.noticesARestoreOfItsSnapshotBeforeItsFirstPoll`, which failed before the fix, and `followsRestoresThatKeepItsSnapshot`.
- **Reproduction:** On real processes, the book was current with a lost level before the fix, and throws after it.
