# A restart of the gateway revived an ended session's cancel

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** Another host led, the venue had canceled the session's orders, and the firm entered one there. The gateway was killed and started. When the lead returned, its mass cancel removed that order.
- **Cause:** The session's flag was stored, but the [reason to drop its cancel](stale-disconnect-cancel.md) was only in memory, and a start reads only the steps that it has not reported.
- **Fix:** That reason, and whether the registration is another program's, are stored with the firm's position in the log, as two more counters. The format version stays. A cancel is dropped only after the catch-up,
  whose steps can show a later registration of the gateway.
- **Test:** `GatewayRestartTest.aRestartDoesNotReviveTheCancelOfAFirmThatWasTakenOver`, which fails without the stored status.
- **Reproduction:** It passes.
