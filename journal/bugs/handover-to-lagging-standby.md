# A handover to a lagging standby stopped the venue

- **Found by:** an independent model tester.
- **Symptom:** After an open, a planned handover stopped the venue for 2-6 s.
- **Cause:** The leader resigned without checking that a standby was ready, and the winner's heartbeats prevented another election while it replayed.
- **Fix:** The leader ignores the request until a standby is ready, and the command repeats it. The leader compares the standby's step with its own final step, because a standby that was paused calls itself ready. After SIGTERM, it serves for up to 10 s while every running standby is behind.
- **Cost:** A stop can take 10 s longer. Without a standby, the command no longer starts a new epoch.
- **Test:** `LaggingStandbyHandoverTest`.
