# A crash just before `onFinal` left the result without a notice

- **Found by:** an independent model tester that reproduced the known issues.
- **Symptom:** No callback came until the replicas were back.
- **Cause:** The mark before the callback suppresses the delay notice, and the new lane directory did not know the outcome.
- **Fix:** The next client takes the outcome from the history in the state file, which is stored before the mark.
- **Test:** `ClientRestartTest.repeatsAnOutcomeWhosePollCrashedAlthoughTheNewHostDoesNotKnowIt`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
