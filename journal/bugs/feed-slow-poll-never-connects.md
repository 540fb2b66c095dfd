# A feed reader that polled rarely never connected

- **Found by:** an independent model tester of the client library.
- **Symptom:** A `DepthBook` that was polled every 5 s stayed at its snapshot, without an error.
- **Cause:** A handshake takes several polls, and timed out between them on either side.
- **Fix:** Short pauses count for at most a quarter of the timeout. After a pause of over 1 s without a connection, another thread makes a new one. `DepthBook.open` returns connected, and its `poll` reads up to 8 MiB.
- **Test:** `FeedReaderTest.connectsAndLeavesSilentAndPartitionedReplicasAtAnyPollInterval`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
