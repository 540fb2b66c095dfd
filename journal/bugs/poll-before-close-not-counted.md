# The poll directly before `close` did not count for cancel on disconnect

- **Found by:** reading, while fixing [the missed session](standby-misses-short-session.md).
- **Symptom:** A client that polled after a long interval, and closed at once, lost its orders one timeout after its previous poll.
- **Cause:** `close` cleared the firm's bits before a scan had seen the last heartbeat.
- **Fix:** `close` writes the unused value 3, with which that heartbeat counts. The 0.4.0 library still clears the bits.
- **Correction:** An independent model tester of that fix showed the same for `releaseCancelOnDisconnect`, and for `close` with a pending change. Every release now writes 3. A later heartbeat clears it
  after the last gap between heartbeats, or one finality bound, which can delay the cancel by that time.
- **Rejected:** Counting a heartbeat for the firms of the previous scan would let a crashed client's successor restart the timeout of a firm that it does not name.
- **Test:** `LaneClientTest.timeoutCountsFromAPollThatDirectlyPrecedesClose`, which failed before the fix.
