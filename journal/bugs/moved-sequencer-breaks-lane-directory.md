# A sequencer's move to another sequencer's host left both unable to start

- **Found by:** an independent model tester.
- **Symptom:** `member replace sequencer1 --host` succeeded, and then both sequencers refused the lane directory at their next start.
- **Cause:** Both tables had the same `lane_directory`, so the move added a seat to a lane directory with a fixed count of them.
- **Fix:** The command refuses a move into the lane directory of another process before it changes anything, and names the remedy.
- **Cost:** The operator must edit `lane_directory` first.
- **Test:** `ServerMoveTest`.
