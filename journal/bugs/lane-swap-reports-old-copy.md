# A swap of two gateways' lanes was reported only as an old copy

- **Found by:** an independent model tester, by reading.
- **Symptom:** On real processes, a gateway took a lane back while the other still served a firm on it. It exited, and advised to move its latest `store` away. With the firms logged out, as documented, the swap succeeded.
- **Cause:** A marker names no store, so that of a second gateway on the lane equals that of a later copy. The exit is right, but the error named only one cause.
- **Fix:** It also names the other, and its remedy.
- **Test:** `LaneAvailabilityTest.aLaneReturnsFromAnotherGateway` checks the remedy in the error.
