# A copy of an archive selected a lost history

- **Found by:** an independent model tester, as a lead.
- **Symptom:** With files from before and after a restore, the copy read as the lost history if that had the later step times.
- **Cause:** Only the times of the last final steps ordered the segments.
- **Fix:** The copy is refused if the final history of any segment continues the latest step's incarnation with another. An order by generation would be wrong: a second restore of an old backup can have the lower one.
- **Cost:** One more read of each segment's head, and a scan of each segment in which an incarnation begins.
- **Failed attempt:** Skipping that incarnation. An independent model tester showed that the files of a rehearsed restore then hid the live history. The files are the same in both cases.
- **Test:** `LogArchiveTest.copyOfAnArchiveIsRefusedIfAReplacedHistoryHasLaterTimes`, seen to fail before the fix. The wrong clock was not run on real processes.
- **Two restores of one backup:** Neither names the other, and the later clock used to win. A copy is now refused if it holds more than one incarnation that no other continues. This also refuses copies whose clocks were right, because the files cannot show that. `copyOfAnArchiveWithTwoRestoresOfOneBackupIsRefused` failed before.
