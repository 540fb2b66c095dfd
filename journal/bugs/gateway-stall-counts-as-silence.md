# A gateway counted its own stall as the firm's silence

- **Found by:** an independent model tester, with 40M requests/s on the lanes.
- **Symptom:** A firm with HeartBtInt 1 that sent 200 orders a second was disconnected for its silence, and its orders were canceled.
- **Cause:** A message counted as received when it was processed, which waits for the lagging feed. After a pause of the gateway, the timer also ran before the first read.
- **Fix:** No silence counts while the firm's input is queued or its socket is not read, unless that is because the firm leaves its reports unread. A pause of the thread is subtracted, for drop copies too.
- **Cost:** A firm that dies with input in the socket times out only after that input is processed.
- **Test:** `GatewayStallTest.aFirmThatSendsIsNotSilentWhileTheReplicasWorkOnABacklog` and `aPauseOfTheGatewayIsNotTheFirmsSilence`.
