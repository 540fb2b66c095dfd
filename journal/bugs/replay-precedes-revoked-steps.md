# A resume replayed an epoch before the previous one's revoked steps

- **Found by:** An independent model tester.
- **Symptom:** An order was revoked and sent again under its id. Its replay preceded `onStepsRevoked`, so a program that reverts by id removed the live order.
- **Cause:** The feed passed each step to the listener as it was decoded, and the revoked steps waited for the event position.
- **Fix:** The steps of a later epoch are copied and deferred until its predecessors are reported, and the feed is not polled meanwhile. Subscribing again for each epoch was rejected, because a replica replays to each new position.
- **Cost:** A replay allocates for the steps of one feed poll in each epoch.
- **Test:** `ResumeCallbackTest.resumeEndsEveryOpenResultAndReportsAnEpochBeforeItReplaysTheNext`. The audit checks the order too.
