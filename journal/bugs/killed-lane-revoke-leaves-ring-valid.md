# A killed `lane revoke` left the old event ring valid

- **Found by:** reading [the invalidation of old rings](revoked-lane-skips-fills.md).
- **Symptom:** A sequencer detached a lane, applied a fill and was killed. `lane revoke` was killed after it had replaced the event file. After the sequencer's restart, a client that had been paused
  got neither the fill nor a gap, even if the command was repeated.
- **Cause:** Only the command's file descriptor led to the old file, whose rings it invalidated last.
- **Fix:** The hard link `lane-N.old-events` names that file until its rings are invalid. A repeated command completes that replacement first, and a starting sequencer invalidates its own ring there.
  An invalidation before the replacement would not do, because a running sequencer's repair erases it.
- **Cost:** The old file's memory stays allocated until the command is repeated.
- **Test:** `LaneFileReplacementTest.repeatedRevocationInvalidatesTheRingThatAnInterruptedOneReplaced` and `LaneFileRestorerTest.startInvalidatesItsRingInTheFileOfAnInterruptedReplacement`. Both fail without the fix.
  On real processes the client now gets the gap, with and without the repetition.
