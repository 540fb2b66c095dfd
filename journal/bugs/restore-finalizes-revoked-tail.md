# A restore of a 0.1.0 directory made a REVOKED order final

- **Found by:** an independent model tester that reproduced known limits.
- **Symptom:** The order was final and resting after the restore.
- **Cause:** Files of version 1 do not record finality, and `restore` kept all their blocks.
- **Fix:** Only the blocks up to the newest snapshot count as final. `restore` names the steps after the last one known to be final, and
  refuses until `--keep-through-step` gives the end of a block. No rule can decide it from one disk: a block that a quorum flushed and one
  that was revoked leave the same files.
- **Test:** `UpgradeTest.directoryOfVersion1RestoresWholeOnceTheOperatorHasChosen`, and the test of [that
  choice](restore-omits-final-block.md), which fails with the refusal taken out.
- **Reproduction:** The script passes on 7f092c2.
