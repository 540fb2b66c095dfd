# A standby that missed `member add gateway` served no gateway

- **Found by:** an independent model tester.
- **Symptom:** After a failover to that standby, no remote firm could trade.
- **Cause:** It took the missing key of its cluster file's last gateway for an unfinished upgrade from 0.5.0, and started no ingress thread.
- **Fix:** Only a missing key of the first gateway, which `member add` cannot create, means that. The link to a later gateway waits for its key.
- **Cost:** None.
- **Test:** `GatewayMembersTest.sequencerWithoutTheKeyOfTheLastGatewayServesTheFirst`.
