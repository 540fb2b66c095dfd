# A replay hung when its gateway lost the replicas

- **Found by:** an independent model tester.
- **Symptom:** The client stayed `RECOVERING`, although another gateway was healthy.
- **Cause:** Nothing watched a pass once the live feed had passed the replay's fence.
- **Fix:** The replays of a pass end with `NO_REPLICA` once both the pass and the live feed have failed at every replica. The pass's failures alone would hide a pruned step while one replica is down.
- **Cost:** None. The client moves after one feed timeout for each replica.
- **Test:** `ReplayFaultTest.clientLeavesAGatewayThatLosesTheReplicasDuringAReplay`. It fails without the fix.
