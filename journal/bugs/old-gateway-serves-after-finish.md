# A gateway of release 0.6.0 kept serving after `upgrade finish`

- **Found by:** an independent model tester.
- **Symptom:** A gateway of 0.6.0 that was started under protocol version 2 traded, without the check of its tick size, and `status` was healthy. The manual said that each process of the old release stops.
- **Cause:** Only the book checks the version, and a gateway has none. A sequencer accepted a link of version 1 whatever its log had started.
- **Fix:** A sequencer closes a link whose version is below the log's, names the gateway in its log, and tries again after 5 s. On real processes, such a gateway then answered no Logon.
- **Cost:** One comparison for each link in each poll of the network.
- **Test:** `GatewayLinkTest.gatewayBelowTheProtocolVersionOfTheLogLosesItsLink`. It calls the new method, so only the tester's script failed before the fix.
