# A `lane revoke` that a paused standby had failed left the lane's key valid

- **Found by:** the developers, as the recorded cost of [the fix that made the command repeatable](failed-lane-revoke-not-repeatable.md).
- **Symptom:** The former user kept reading the lane's orders until the command was repeated.
- **Cause:** The key was replaced after the wait for the sequencers, because a repetition would otherwise replace it twice, and so revoke the other hosts' copy.
- **Fix:** The key comes first again, and `laneN.ended-grant` records that it is replaced. The key step cannot show that: the user can have read a key that another host's `lane revoke` issued.
- **Cost:** One more durable write.
- **Test:** `LaneRevokeCommandsTest.laneRevokeThatAPausedStandbyDelaysReplacesTheKeyAtOnceAndOnlyOnce`, on real processes, seen to fail before the fix.
