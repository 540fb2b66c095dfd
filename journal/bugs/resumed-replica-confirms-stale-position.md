# A replica that resumed from a pause confirmed its old feed position

- **Found by:** an independent model tester of [the previous fix](replica-confirms-stale-position.md), in 6 of 20 pauses.
- **Symptom:** After a pause of 4 s, a reader was current for 40-70 ms at the step from before it.
- **Cause:** Only the voter's thread ended a confirmation, and the feed's thread could run first.
- **Fix:** The voter publishes when the confirmation expires, and the feed compares that with its own clock.
- **Test:** `FeedReaderTest.isNotCurrentOnAReplicaWhoseVoterHasNotRunSinceItsLastHeartbeat`, which failed before the fix. The tester's script passes with it.
