# A remote client kept a moved gateway's address

- **Found by:** an independent model tester.
- **Symptom:** For up to 30 s after a name had changed, `RemoteClient` connected to the former address.
- **Cause:** `InetAddress` caches its answers, and the cache's lifetime is a setting of the whole JVM, which belongs to the firm's program.
- **Fix:** Each lookup uses another mix of upper and lower case. The cache is keyed by the exact string, while DNS and `/etc/hosts` ignore case. A name of n letters has 2^n spellings. A reconnecting client used those of `gw0` within a second, and then had cached answers for 30 s, so each spelling is now kept for 30 s / 2^n.
- **Wrong guess:** That every resolver ignores case. The one of `jdk.net.hosts.file` does not, so the client reads that file itself. For a program's own case-sensitive resolver, a failed lookup is repeated with the exact name, which is cached as before.
- **Rejected fixes:** A DNS library would bypass the host's name service switch and the program's own resolver. A call of `getaddrinfo` needs native access in the firm's JVM.
- **Still open:** A name of two letters can be stale for 7.5 s, and one of five for about a second. `UncachedResolverTest.shortNameIsResolvedForEachConnection` is expected to fail.
- **Test:** `MovedGatewayNameTest` and `UncachedResolverTest`.
