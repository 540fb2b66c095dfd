# A copy of an archive selected a lost history

- **Found by:** an independent model tester, as a lead.
- **Symptom:** With files from before and after a restore, the copy read as the lost history if that had the later step times.
- **Cause:** Only the times of the last final steps ordered the segments.
- **Fix:** The copy is refused if the final history of any segment continues the latest step's incarnation with another. An order by generation would be wrong: a second restore of an old backup can have the lower one.
- **Cost:** One more read of each segment's head, and a scan of each segment in which an incarnation begins.
- **Failed attempt:** Skipping that incarnation. An independent model tester showed that the files of a rehearsed restore then hid the live history. The files are the same in both cases.
- **Test:** `LogArchiveTest.copyOfAnArchiveIsRefusedIfAReplacedHistoryHasLaterTimes`, seen to fail before the fix. The wrong clock was not run on real processes.
- **Still open:** Neither of two restores of one backup names the other, so only times order them. `copyOfAnArchiveSelectsTheSecondRestoreOfABackupDespiteAnEarlierClock` is expected to fail.
