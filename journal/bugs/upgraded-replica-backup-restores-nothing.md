# A restore of a just upgraded 0.1.0 directory omitted its steps

- **Found by:** an independent model tester that followed up leads from reading.
- **Symptom:** `restore` ended at step 0, and `trades --directory` printed nothing, although six steps were FINAL.
- **Cause:** The version of the last segment, which had no blocks, decided whether the log records finality.
- **Fix:** `backup` refuses steps of undecided finality, and `restore` [asks for the choice](restore-omits-final-block.md). `trades` goes by
  the last segment that holds steps, and needs `--to` if those are of version 1 and after the newest snapshot.
- **Test:** `UpgradeTest.directoryOfVersion1RestoresWholeOnceTheOperatorHasChosen`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2, because `backup` refuses.
