# One firm's invalid record would have ended every gateway

- **Found by:** a model's review of the code. No client could cause it, but a change of a stored class could.
- **Symptom:** A record that could not be decoded stopped each gateway at each start, with its binary protocol.
- **Cause:** The exception ended the session thread, and so the process. The record stayed in the log.
- **Fix:** The cache stores the failure for that firm, and skips its later records. An invalid value ends only the firm's owner, without a commit. `StoredFormatTest` pins the bytes of each stored class.
- **Cost:** The firm has no FIX session until a release that reads the record has rebuilt the cache.
- **Test:** `InvalidRecordTest`. It failed before the fix.
