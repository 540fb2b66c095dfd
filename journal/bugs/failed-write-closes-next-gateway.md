# A failed write to the former gateway closed the connection to the next

- **Found by:** an independent model tester, from reading.
- **Symptom:** None was seen on real processes. A client whose gateway died just as it left had to connect to the healthy one again.
- **Cause:** `RemoteSession` wrote its Unbind after it had selected the next gateway, and charged the failure to that one.
- **Fix:** The failure closes the link on which it occurred.
- **Cost:** None.
- **Test:** `BinaryOverloadTest.aFailedWriteToTheFormerGatewayKeepsTheConnectionToTheNext`.
