# A torn last transaction kept the store from opening

- **Found by:** an independent model tester of the open leads.
- **Symptom:** After a simulated power loss, each start failed with "Found committed txn after the corruption point".
- **Cause:** Berkeley DB's check cannot tell a torn transaction from a flushed one. A test showed that it also misses commits after a damaged large
  record, and truncates them.
- **Fix:** `LastLogFile` replaces that check. It refuses, before anything is truncated, only if a marker or a later transaction shows that the damaged
  one was flushed. A read-only recovery was tried first, but fails on the damaged record. A store of version 1 has no commit counts, so it is not
  checked at its first start.
- **Test:** `StoreTest.discardsATornCommitOnlyIfNothingShowsThatItWasFlushed`. It failed with the library's check.
- **Reproduction:** It passes.
