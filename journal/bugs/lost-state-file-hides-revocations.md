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
- **Rejected:** Throwing for every ended epoch would stop each client at a failover. Open results in the resume point lack all requests after it was stored. A `TradingListener` does not throw, because the session's checkpoint holds only final positions.
- **Cost:** A program that resumes a bare client must override the method, even if it stores only final results.
- **Test:** `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsWhoseStateIsLost` and `RemoteResumeTest.defaultListenerCannotMissTheRevokedStepsOfAnEarlierClient`.

## A stale state file still hid them

- **Found by:** An independent model tester.
- **Symptom:** A program ran on one host, resumed on a second, and had a result revoked there. Back on the first host, it resumed from the same step, and the default did not throw.
- **Cause:** A state whose position was not before the resume step counted as that of the program's last client.
- **Failed attempt:** A replayed probe of another client marked the steps after it as untracked. That missed a run that was remote or did not resume, a feed without the lane's key, and a resume that was interrupted before the probe.
- **Fix:** Every resume stores its step as untracked, and the search for probes is gone. An epoch is exempt if the lane is as the state left it, one of its rings has that epoch, and the next final epoch follows it directly. Only that lane can have had its open results. At first only the epoch of the last response was exempt, so a tester's client threw after two handovers. The lane's tail does not show a run on another file that only received events, so each commit also stores its count in the session record.
- **Cost:** The default also throws for a program that never left its host, if another host led since its resume step, or an epoch's number was skipped. Such a program needed the override for a reboot anyway.
- **Test:** `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsOfAResumeOnAnotherHost`, `defaultListenerCannotMissRevokedStepsOfAnotherHostAfterAnInterruptedResume`, `defaultListenerCannotMissAFillThatOnlyACopyOfItsStateReceived` and `defaultListenerCannotMissRevokedStepsOfAClientThatDidNotResume`.

## An old state file hid them without a resume step

- **Symptom:** After a power loss, a state file on a disk lacked the last results. A client without a resume step ignored their revocation.
- **Cause:** Only a resume stored an untracked step, because an old file looks like a complete one that was copied after a kill.
- **Fix:** A file of another boot that no `close` has marked stores its position as untracked, with or without a feed. The mark ends once the client has reported every ended epoch of the running venue. `open` flushes the default file too, because a lane directory can be on a disk.
- **Cost:** The default also throws for a complete file that was copied after a kill, or whose program a signal ended before an orderly reboot, as a tester showed. A shutdown hook cannot mark the file, because the program's thread can still send and commit. Files of format versions 1 and 2 have no mark of a close, and count as complete.
- **Test:** `ResumeCallbackTest.defaultListenerCannotMissRevokedStepsOfAnOldStateFileWithoutAResumeStep`, which was expected to fail before.
