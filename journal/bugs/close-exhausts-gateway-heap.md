# A close of millions of orders of FIX firms exhausts a small gateway's heap (open)

- **Found by:** an independent model tester, from reading, and then a run.
- **Symptom:** Four firms with 500,000 day orders each were logged on to a gateway with a heap of 600 MB. It exited with an `OutOfMemoryError` at the `close`. After a restart it ran for the 25 s that were observed, without a Logon. The default heap is half of the host's memory.
- **Cause:** `FinalStepReader` holds all events of a step for the firms with FIX state, and the cache encodes each firm's as one JSON value. The cache's position cannot lie inside a step, so all firms' values are on the heap together.
- **Fix:** None, and none was tried. The cache needs a format that splits a step, and a position inside it.
- **Test:** `FinalStepReaderTest` is expected to fail.
