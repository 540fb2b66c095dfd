# `restore` named a step for a directory under repair, and then refused it

- **Found by:** an independent model tester of [the fix for directories with the empty flag](restore-refuses-conflicting-directory.md).
- **Symptom:** The cluster was lost while a replica fetched a damaged block below its snapshot again. `inspect` called that directory intact. `restore` offered one step, and then refused it: "its log ends at block 209, before its newest snapshot". `trades --directory` ended at that block, with exit code 0.
- **Cause:** The repair sets the empty flag and cuts the log. It keeps the later snapshots and archives the later segments, and both commands read only the log.
- **Fix:** The restored log starts at the newest snapshot if that is ahead. `LogContinuation` then adds the blocks that the discarded segments record as final. It takes only the incarnation of the promise, because an archive can hold steps that a restore gave up.
  `inspect` has a note, and `trades --directory` and `export` name the missing steps.
  **Cost:** A restore of a directory with the empty flag reads the last group of each archived segment.
- **First attempt:** It stopped at the snapshot, and so omitted final steps that the disk still had.
- **Corrections:** An independent model tester of the fix found three gaps. `inspect` printed the cut log's end, so the runbook chose a disk with fewer steps; it now prints the end that a restore keeps.
  A snapshot from before the incarnation stopped the continuation; it now continues, and refuses an archive that offers two incarnations (`restoreRefusesAnArchiveThatContinuesTheSnapshotWithTwoIncarnations` fails without that check).
  And `trades --directory` missed a cut after the snapshot. `inspectionOfADirectoryUnderRepairShowsWhatARestoreKeeps` and `readerReportsTheFinalSteps*` failed before.
  A second tester found that a defect of the archive hid that end again. `defectOfTheArchiveDoesNotHideWhatARestoreKeeps` failed before its fix.
- **Unchanged:** `backup` refuses the empty flag, because a backup must hold every final step. The repair compacts the damaged segment, so that segment's later blocks are gone.
- **Test:** `ReplicaBackupTest.restoreOfADirectoryUnderRepair*` and `readerOfADirectoryUnderRepairReportsTheMissingFinalSteps`, which failed before the fix; `restoreOfADirectoryWithTheEmptyFlagIgnoresAReplacedHistory`.
  The first form of the test passed the log's last step to `--keep-through-step`, and expected later steps to be kept. That choice is now refused, like any below a final step.
- **Reproduction:** On real processes, the log ended at step 4,305 and the snapshot at 15,650. The restore now keeps all 19,586 final steps, and the book is the same.
