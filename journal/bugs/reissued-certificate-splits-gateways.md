# OpenSSL could trust only one of a certificate and its successor

- **Found by:** an independent model tester.
- **Symptom:** After a move of gateway 0, each trust file failed at one gateway.
- **Cause:** Both self-signed certificates had the same subject and no identifier, and OpenSSL takes the first match.
- **Fix:** A generated certificate names its own serial number as its authority key identifier. The subject stays the same.
- **Cost:** A firm needs both certificates until all gateways have restarted, the former one first if 0.6.0 generated it.
- **Test:** `TlsFilesTest.opensslTrustsTheFormerAndTheReissuedCertificateFromOneFile`. It fails without the fix.
