# The gateway refused a store with a torn commit that was never flushed

- **Found by:** an independent model tester, by reading. Tests on the real library then showed both cases.
- **Symptom:** The start failed with "is damaged at byte", although recovery would have lost nothing that was sent.
- **Cause:** [`LastLogFile`](torn-sector-blocks-gateway-store.md) counts commits by the store's identity record. It took the cleaner's copy of that record, in a file without a commit, for a lost commit. A ClOrdID in a key could also match the record's pattern.
- **Fix:** An identity is not lost if an intact copy or an earlier file has it. The pattern includes the version and the cluster id, which makes it longer than a ClOrdID. Cost: such a start reads earlier log files.
- **Test:** `StoreTest.theCleanersCopyOfTheIdentityShowsNoFlush` and `aClOrdIdThatResemblesTheIdentityShowsNoFlush`, which failed before the fix. Neither case was run on a gateway process.
