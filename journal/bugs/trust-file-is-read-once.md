# A running remote client never read its trust file again

- **Found by:** an independent model tester, by reading.
- **Symptom:** After every gateway's certificate had been replaced, a running client reached none, although the firm had appended the new certificates to its file.
- **Cause:** The client built its TLS context once.
- **Fix:** Each connection reads the file, on its own thread. The context is replaced only if the bytes differ and are valid, so a file that is being rewritten costs no connection.
- **Cost:** One read for each connection.
- **Test:** `GatewayConnectorTest.nextConnectionUsesTheLastValidTrustFile`, which failed before the fix.
