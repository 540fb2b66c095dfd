# A final `rate_limit` rejection got no outcome after a resume

- **Found by:** An independent model tester.
- **Symptom:** The result was open in the state file. The resumed client called neither `onFinal` nor `onReplayedStep`.
- **Cause:** A resume dropped every final result because the replay repeats it, but the log has no firm for a malformed or rate-limited request.
- **Fix:** Such a result stays in the state file with a mark, and goes to `onFinal` when the replay has passed its step. Calling `onFinal` before the replay would precede the events of earlier steps. Replaying it would give listeners a step without a firm or an id.
- **Cost:** One comparison for each result's outcome.
- **Test:** `ResumeCallbackTest.resumeEndsEveryOpenResultAndReportsAnEpochBeforeItReplaysTheNext` and `failureOfEachCallbackOfAResumeLosesNone`.
