# A replica that moved to another IPv6 address never joined

- **Found by:** an independent model tester.
- **Symptom:** After `member replace replica2 --host fd00::2`, the sequencers kept connecting to `fd00::1`.
- **Cause:** The table of former addresses had the cluster file's text, and the lookup used the expanded notation of `InetSocketAddress`.
- **Fix:** `PeerKeys` normalizes each literal address, both in the table and in the lookup.
- **Cost:** None.
- **Test:** `MemberListTest.formerIpv6AddressIsRedirectedInEveryNotation`, which failed before the fix.
