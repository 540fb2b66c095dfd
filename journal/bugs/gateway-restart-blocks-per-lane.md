# While another host led, a restarted gateway blocked for 2 s for each lane

- **Found by:** an independent model tester of release 0.4.0.
- **Symptom:** Logons were refused for 30 s with 12 lanes.
- **Cause:** `LaneClient.open` waits for the registrations in its options, and the gateway named every stored firm.
- **Fix:** The client is opened with no firm. Registrations follow through calls that do not block.
- **Test:** `GatewayRestartTest.aRestartAwayFromTheLeaderWaitsForNoRegistration`. It fails if the client is opened with a firm, also with its present 36 lanes and the [longer limit of a Logon](first-logon-closed-under-load.md).
- **Reproduction:** It passes.
