# A bind's replay could stop for ever with a full, unpublished chunk

- **Found by:** an independent model tester, from reading.
- **Symptom:** None was seen on real processes. The client would stay in `RECOVERING`.
- **Cause:** A chunk is published only once the feed has named the epochs of its steps. If the firm's index was overwritten before that, the replay waited for a pass over the log, which takes only replays that have capacity.
- **Fix:** `LogFollower` also publishes the full chunk of a replay that waits for a pass.
- **Cost:** None.
- **Test:** `FullReplayTest`.
