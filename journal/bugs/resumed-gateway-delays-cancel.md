# A resumed gateway reported a dead client as live

- **Found by:** an independent model tester.
- **Symptom:** With a timeout of 6 s, a killed client's order rested for 12 s.
- **Cause:** The gateway took the heartbeats that had waited in its socket for polls at the time of the read.
- **Fix:** They [counted from the start of the pause](../poll-reports-of-gateways.md), and now [from their arrival](gateway-pauses-add-up.md).
- **Cost:** After a gateway's pause, a client's messages count as new only after two report intervals.
- **Test:** `NetworkRegistrationTest.heartbeatsThatWaitedInAPausedGatewayDoNotRestartTheTimeout`, which fails without the fix.
