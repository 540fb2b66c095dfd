# A remote client keeps a moved gateway's address (open)

- **Found by:** an independent model tester.
- **Symptom:** For up to 30 s after a name has changed, `RemoteClient` connects to the former address.
- **Cause, from reading:** `InetAddress` caches its answers, and the cache's lifetime is a setting of the whole JVM, which belongs to the firm's program.
- **Option, not yet tried:** Resolve with a library that honours the record's own lifetime.
- **Test:** `MovedGatewayNameTest.nextConnectionUsesTheNewAddressOfAName` is expected to fail.
