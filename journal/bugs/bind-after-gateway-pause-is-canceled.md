# A firm that bound just after its gateway's pause lost its orders

- **Found by:** the simulator, in seed 58 of `simulate --network`, after a change of the ingress had moved its timing.
- **Symptom:** A firm with a timeout of 13.5 ms bound 1 ms after its gateway had resumed, traded without a break, and got a cancel on disconnect 15 ms later.
- **Cause:** For two report intervals after a pause, a gateway [dates each message](../poll-reports-of-gateways.md) from the pause's start. A new registration then had no poll for up to three intervals, or 30 ms by default.
- **Fix:** A firm that has answered a challenge which the gateway passed on after the pause has no older input. Its messages count from their receipt.
- **Cost:** A message of a dead client that names the same firm and timeout can count up to two intervals after that bind.
- **Two clients:** The gateway kept one challenge for each firm, so a second client's challenge hid the first one's. A model found that by reading. The gateway now keeps all challenges of those two intervals.
- **Test:** `LivenessTrackerTest`. The seed passed with the fix alone; later changes have moved its timing again.
