# A resume gave an earlier client's revoked results no callback

- **Found by:** a model reviewer of the promises.
- **Symptom:** A client with a resume step, and so each trading session, got no `onRevoked` or `onEventRevoked` for them. They were only absent from the replay.
- **Cause:** A resume dropped the open results and events of the state file.
- **Fix:** They stay in the file, and the replay gets its position only when all are decided. The lost ones are reported, and the final ones left to the replay.
  A file without a position had no open entries before, so the phase needs no new field and survives a kill. An entry that no history decides, as after a second
  restore of one backup, is revoked once the probe is final. Entries that the resume point has passed are dropped: after a move back to an old
  state file, their ids can name live orders. The first version did not drop them for a bare step, which an independent model tester showed on 138fdb5. It also took a result for final whose epoch and step a second restore had used again, so the file now keeps the entries' incarnation, in a word that was 0. `LaneTracker` ignores a revocation whose original it has not seen.
- **Rejected:** Repeating `onResponse` before each revocation, which would be a second first response.
- **Cost:** A resumed program can get a revocation of something that its own data lacks, which needs an upgrade step. The replay waits for a quorum to decide the entries.
  A lost state file still gives no callback, because nothing else records a revoked result.
- **Test:** `ClientStartTest.resumeReportsTheRevocationOfAnOpenResult`, four more `resume*` cases, and
  `LaneTrackerTest.passesOnTheRevocationsOfAnEarlierSessionAndDoesNotRevertThem` failed before the fix. The audit checks these revocations against the log.
- **Reproduction:** That tester's script passes with the fix.
