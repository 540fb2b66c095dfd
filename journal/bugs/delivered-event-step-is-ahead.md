# `getDeliveredEventStep` covered events that were not delivered

- **Found by:** An independent model tester.
- **Symptom:** After an `onEvent` had thrown, it named the step of the last received event.
- **Cause:** It followed the receiving position.
- **Fix:** It ends before the first undelivered event, and before a gap that has not been reported.
- **Cost:** None.
- **Test:** `ResumeCallbackTest.deliveredEventStepPrecedesAnEventWhoseCallbackFailed` and `deliveredEventStepPrecedesAGapThatWasNotReported`.
