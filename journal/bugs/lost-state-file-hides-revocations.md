# A client without its state file was not told of revocations

- **Symptom:** A reboot removes the default state file. Results and events that were open in it got no callback, and were only absent from the replay.
- **Cause:** Only that file holds a revoked result, so no `Response` exists for `onRevoked`. This was wrongly taken to mean that nothing can be reported.
- **Fix:** The final epoch history decides every (epoch, step). `onStepsRevoked` reports, for each ended epoch, its first revoked step and the next final epoch.
  The second is needed because an epoch whose start never became final loses all its steps, also those below that step.
- **Rejected:** Reporting only the epochs that end after the resume step. A revoked range has no end, so it can begin before that step and hold a later result.
  Reporting only on a resume misses a start without a resume point, and a state file that a power loss has made old. An invented `Response` would give existing listeners false ids.
- **Cost:** Each client repeats all ended epochs at its start. In return the state file needs no cursor, and a kill at any point loses no report.
- **Test:** `ClientStartTest.resumeReportsTheRevocationOfAResultWhoseStateFileIsLost` and `clientWithoutAStateFileReportsAnEpochThatEndedBeforeItsFirstStep`.

## The default still missed them

- **Found by:** An independent model tester.
- **Symptom:** The default `onStepsRevoked` did nothing, so a program that had not overridden it kept an accepted order that a failover had revoked.
- **Fix:** The default throws `RevokedStepsException` for an epoch that ended at or after the resume step, if the state is new, damaged, behind the resume point, or of a boot that ended without `close`. The state file keeps that step until the replay has ended, so the next client throws too.
  A remote client does so in its first replay. A start without a state and without a resume step already ends in `EventGapException`.
- **Rejected:** Throwing for every ended epoch would stop each client at a failover. Open results in the resume point lack all requests after it was stored. Throwing without a resume step, for a file of another boot that was not closed, stopped clients whose file was complete: one that was copied after a kill, or that an earlier release had written. A `TradingListener` does not throw, because the session's checkpoint holds only final positions.
- **Cost:** A program that resumes a bare client must override the method, even if it stores only final results.
- **Test:** `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsWhoseStateIsLost` and `RemoteResumeTest.defaultListenerCannotMissTheRevokedStepsOfAnEarlierClient`.
