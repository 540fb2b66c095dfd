# A resume revoked events that were never delivered

- **Found by:** `bin/audit --restore --fix --remote`, seed 9, and later an independent model tester.
- **Symptom:** A client ended after the first of 107 `onEvent` calls of a poll, and their steps were then lost. The resumed client called `onEventRevoked` for all 107, so a program that reverts each had a wrong position.
- **Cause:** The state file has the events that a poll received, and not how many of them it delivered. This was first taken for a gap in the audit, whose rule was relaxed.
- **Fix:** The resumed client repeats `onEvent` or `onResponse` before it revokes an entry of an interrupted poll, as a restart without a resume does. A mark before each callback was rejected: a kill between the mark and the callback leaves the same error, and it costs a store for each event.
  The audit again requires a recorded delivery for each revocation. It accepts inherited outcomes only from a lane client, and revocations only before its replay or `CONNECTED`. It also reports each inherited result or event that no later client ended, replayed or covered by a revoked range.
- **Cost:** A program can get such an event twice, with the same sequence number.
- **Test:** `ResumeCallbackTest.revocationFollowsTheDeliveryOfItsEvent` and `revocationFollowsTheDeliveryOfItsResponse`; `DoctoredReplayTest` for the audit.
