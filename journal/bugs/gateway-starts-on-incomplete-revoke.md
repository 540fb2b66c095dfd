# A gateway started on a lane whose `lane revoke` was incomplete

- **Found by:** reading.
- **Symptom:** The lane's previous user still had a valid key, with which it could read the orders of the gateway's firms.
- **Cause:** The start checked `laneN.grant`, but not `laneN.ended-grant`.
- **Fix:** It refuses both, and names the command to repeat.
- **Test:** `LaneOwnershipTest.laneCannotBelongToAGatewayAndAUser`, whose last part failed before the fix.
