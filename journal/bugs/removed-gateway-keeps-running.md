# A removed gateway that was cut off did not stop

- **Found by:** an independent model tester.
- **Symptom:** It stored the list with its removal, and kept its FIX port open.
- **Cause:** The FIX and the binary threads each loaded a key ring, and only the latter had a replacement handler. The list arrived through the former.
- **Fix:** `GatewayCommand` loads the credentials once, for all threads.
- **Cost:** None.
- **Test:** `GatewayMembersTest.gatewayStopsIfOnlyAReplicaTellsItOfItsRemoval`.
