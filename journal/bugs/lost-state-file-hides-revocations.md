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
- **Fix:** With a resume step, the default throws `RevokedStepsException` for an epoch that ended at or after the resume step, if the state is new, damaged, behind the resume point, or of a boot that ended without `close`. The state file keeps that step until the replay has ended, so the next client throws too.
  A remote client does so in its first replay. A start without a state and without a resume step already ends in `EventGapException`.
- **Rejected:** Throwing for every ended epoch would stop each client at a failover. Open results in the resume point lack all requests after it was stored. Throwing without a resume step, for a file of another boot that was not closed, stopped clients whose file was complete: one that was copied after a kill, or that an earlier release had written. A `TradingListener` does not throw, because the session's checkpoint holds only final positions.
- **Cost:** A program that resumes a bare client must override the method, even if it stores only final results.
- **Still open:** Without a resume step, a file that a power loss has made old hides them. `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsOfAnOldStateFileWithoutAResumeStep` is expected to fail.
- **Test:** `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsWhoseStateIsLost` and `RemoteResumeTest.defaultListenerCannotMissTheRevokedStepsOfAnEarlierClient`.

## A stale state file still hid them

- **Found by:** An independent model tester.
- **Symptom:** A program ran on one host, resumed on a second, and had a result revoked there. Back on the first host, it resumed from the same step, and the default did not throw.
- **Cause:** A state whose position was not before the resume step counted as that of the program's last client.
- **Fix:** Every resume logs a probe, which is final before the client can send. A replayed probe that follows the state's last step, and is not this client's, marks the steps from there on as untracked.
- **Rejected:** Throwing at every resume, or for every epoch that another host led, would stop a program that has a complete state and never left its host.
- **Cost:** Such a replay also reads the lane's malformed and rate-limited requests. A recovery without a replay can end just before its probe, and if the client stops then, the next resume takes that probe for another client's.
- **Still open:** The state's last step is not stored, so a resume that stops before it has replayed the probe loses it. No probe is seen if the other client did not resume or was remote, or if the feed does not have the lane's key.
- **Test:** `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsOfAResumeOnAnotherHost`, which failed before the fix, and `defaultListenerAcceptsTheProbesOfItsOwnState`. `defaultListenerCannotMissRevokedStepsOfAnotherHostAfterAnInterruptedResume` is expected to fail.
