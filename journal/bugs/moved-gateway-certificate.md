# A moved gateway kept a certificate that named its old host

- **Found by:** a model, by reading.
- **Symptom:** A firm that checks the host name could not connect.
- **Cause:** A certificate was generated only if there was none.
- **Fix:** A generated one that lacks `host` is issued again, with the same key and all names. Cost: a firm that trusts the exact old file, as OpenSSL does,
  needs the new one with the new address. Signing it with the old one would need a CA certificate, with which the gateway could pose as any host.
- **Test:** `TlsFilesTest.aGeneratedCertificateGainsANewHostAndKeepsItsKey`, which failed before the fix.
- **Reproduction:** There is none.
