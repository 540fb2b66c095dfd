# A resumed gateway reported a dead client as live

- **Found by:** an independent model tester.
- **Symptom:** With a timeout of 6 s, a killed client's order rested for 12 s.
- **Cause:** The gateway took the heartbeats that had waited in its socket for polls at the time of the read.
- **Fix:** They [count from the start of the pause](../poll-reports-of-gateways.md).
- **Cost:** After a gateway's pause, a client's messages count as new only after two report intervals.
- **Test:** `NetworkRegistrationTest.heartbeatsThatWaitedInAPausedGatewayDoNotRestartTheTimeout`, which fails without the fix.
