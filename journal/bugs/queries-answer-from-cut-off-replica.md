# Queries answered from a replica that was cut off

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** `trades`, `orders`, `book` and `controls` printed old state with exit code 0.
- **Cause:** `FeedQueries` accepted any synced replica, and fell back to one with a lower final step.
- **Fix:** A quorum must confirm the final step: each replica follows a sequencer, or has flushed nothing later. One replica with a
  sequencer would not do, because a deposed sequencer can still reach it. The query names that step as its minimum. Cost: these commands
  fail without a quorum, unless `--to` names the range.
- **Test:** `FeedQueriesTest.refusesTheStateOfAMinorityUnlessTheCallerNamesAStepThatItHas` and
  `withoutASequencerRefusesOnlyIfAQuorumMayHoldALaterStep`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
