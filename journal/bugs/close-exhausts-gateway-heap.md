# A close of millions of orders of FIX firms exhausted a small gateway's heap (partly open)

- **Found by:** an independent model tester, from reading, and then a run.
- **Symptom:** Four firms with 500,000 day orders each were logged on to a gateway with a heap of 600 MB. It exited with an `OutOfMemoryError` at the `close`. The default heap is half of the host's memory.
- **Cause:** `FinalStepReader` held an object for each event of a step, and the cache then encoded the JSON values of all firms of a lane before it wrote the first. That is over 150 bytes for each order.
- **Fix:** `EventList` packs the events in memory, in about 7 bytes each. The cache's writer encodes one firm's value at a time, in the same transaction as before. The stored bytes are unchanged, and the session thread no longer spends the time of that encoding.
- **Result:** The gateway survived the tester's size in a second run, and 3M orders too, so the comparison used 4.1M orders of 20 firms and 600 MB. Before the fix, it ran out of memory after 567 reports. With it, each order had exactly one expiry report. No run had 16M orders.
- **Not used:** A first version stored the pages under their own keys of the cache, so that no value grew with a firm's orders. It passed its tests, but release 0.6.0 cannot read such a cache. It is the option for the next protocol version.
- **Cost:** A step with 128 events or more is decoded from its pages when it is reported.
- **Still open:** One firm's events of a step are one value of about 100 bytes for each order, of which the heap has several copies while it is written or read. With the default `max_resting_orders`, that value has 25 MB.
- **Test:** `CloseHeapTest`, which ran out of memory before the fix, `EventListTest` and `LargeCloseTest`. `FinalStepReaderTest` is expected to fail.
