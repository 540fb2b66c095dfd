# A client stayed CONNECTED to the lane files of the previous boot

- **Found by:** An independent model tester.
- **Symptom:** On a lane directory on a disk, a client that opened before the first sequencer got only BUSY from a healthy venue.
- **Cause:** The earlier boot's heartbeat was in the future, and counted as recent. A connected client never checks the directory.
- **Fix:** A time that is more than the heartbeat timeout ahead does not make a seat current. The client is DISCONNECTED, and then DIRECTORY_REPLACED. Comparing boot ids was rejected, because some container runtimes give a client another one.
- **Cost:** None.
- **Test:** `LaneHostStateTest.heartbeatsOfAnEarlierBootWithALongerUptimeDoNotConnectAClient`.
