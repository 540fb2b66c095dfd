# A killed replica could lose its host record

- **Finder:** a run of the audit with a restore.
- **Effect:** Four replicas whose hosts had not rebooted waited for the fifth.
- **Cause:** By reading: the voter marked the record invalid during each update, so a kill at that moment left none. The logs of that run do not prove it.
- **Fix:** The record has two slots, and one store selects the new one.
- **Test:** `HostRecordTest`. It fails with the fix reverted.
- **Reproduction:** The failure was seen once, and was not reproduced.
