# `status` missed a dead gateway on the wildcard address

- **Found by:** an independent model tester that used the product by its docs.
- **Symptom:** It was shown as `remote`, with exit code 0.
- **Cause:** No interface has the address 0.0.0.0.
- **Fix:** Such a process is local if this host has its counters file, or all sequencers.
- **Test:** `ProcessObservationTest`. It fails with the fix taken out.
- **Reproduction:** The script passes on 5c9051b.
