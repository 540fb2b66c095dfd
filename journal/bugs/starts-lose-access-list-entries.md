# Two starts locked a user out of its granted lane

- **Found by:** reading.
- **Symptom:** Two guards started on a new lane directory with four grants, with their `setxattr` calls delayed. In 2 of 2 starts with suitable delays, one user could not read `control`. A lane also stayed closed
  after a start that was paused in its grant for over 10 s had been killed.
- **Cause:** An edit reads and writes a whole access control list, but the starts' locks were per lane. All grants share the lists of `control`, `finality`, the directories and their parents.
  Commands and the retries after an outage of the name service had the same race with a start. A start gave up on a lock after 10 s.
- **Fix:** A shared list is edited under `.access.lock` in its directory, with mode 0600, and only if it must change. A start restores each grant on a thread that waits for locks without a timeout,
  and itself waits at most 10 s for all of them. The check for a needed change includes the mask, so `lane grant` now also repairs a key file after `chmod 600`.
- **Cost:** While a process is paused inside such an edit, no other user's entry changes. A command then fails after 10 s, and can be repeated.
- **Test:** `LaneFileReplacementTest.pausedEditOfASharedListUndoesNoStartGrantOrRevocation` and `repeatedGrantRepairsAMaskThatChmodHasCleared` failed before the fix.
  `startPassesAPausedLockHolderAndOpensTheLaneAfterItsEnd` needs the new timeout parameter. Both symptoms are gone on real processes.
