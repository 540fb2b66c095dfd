# Four slow replays blocked another firm's bind

- **Found by:** an independent model tester.
- **Symptom:** A fifth firm with an earlier resume step got only heartbeats.
- **Cause:** A pass whose readers were all blocked kept its slot without limit.
- **Fix:** While a replay waits for a slot, a blocked pass ends after 100 ms. Its replays keep their positions.
- **Cost:** An ended pass makes a replica start from a snapshot again.
- **Test:** `ReplayFaultTest.blockedPassesDoNotDelayAnEarlierReplay`. It fails without the fix.
