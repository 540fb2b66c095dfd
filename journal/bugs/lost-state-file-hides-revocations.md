# A client without its state file was not told of revocations

- **Symptom:** A reboot removes the default state file. Results and events that were open in it got no callback, and were only absent from the replay.
- **Cause:** Only that file holds a revoked result, so no `Response` exists for `onRevoked`. This was wrongly taken to mean that nothing can be reported.
- **Fix:** The final epoch history decides every (epoch, step). `onStepsRevoked` reports, for each ended epoch, its first revoked step and the next final epoch.
  The second is needed because an epoch whose start never became final loses all its steps, also those below that step.
- **Rejected:** Reporting only the epochs that end after the resume step. A revoked range has no end, so it can begin before that step and hold a later result.
  Reporting only on a resume misses a start without a resume point, and a state file that a power loss has made old. An invented `Response` would give existing listeners false ids.
- **Cost:** Each client repeats all ended epochs at its start. In return the state file needs no cursor, and a kill at any point loses no report.
- **Test:** `ClientStartTest.resumeReportsTheRevocationOfAResultWhoseStateFileIsLost` and `clientWithoutAStateFileReportsAnEpochThatEndedBeforeItsFirstStep`.
