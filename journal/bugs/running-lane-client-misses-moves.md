# A running lane client got no finality after all replicas had moved

- **Found by:** An independent model tester.
- **Symptom:** After another host had led, its orders were answered but never became final.
- **Cause:** It connects to the feed only when it needs it, so no replica had told it of the moves. It read `members` only when it opened.
- **Fix:** A failed connection makes a firm's program read `members` in its key directory again, on another thread and at most every 2 s. Servers do not, because their connections already carry each list.
- **Cost:** One short thread every 2 s while connections fail.
- **Test:** `MemberGossipTest.laneClientReadsItsKeyDirectoryAgainWhenAConnectionFails`.
