# A drop copy at a gateway that rebuilt its cache mispriced a FIX order's trade

- **Found by:** an independent model tester.
- **Symptom:** An order rested across a change of `tick_size`. Its fill had LastPx 100 in the ExecutionReport, and 1 in a live drop copy.
- **Cause:** A Logon for later trades did not wait for the cache, although those trades can be of earlier orders.
- **Fix:** The sizes come from [the replicas](../tick-size.md). The Logon waits for the cache whenever an order can precede the log's first size.
- **Cost:** Under protocol version 1, every Logon of a drop copy waits for the cache.
- **Test:** `DropCopySessionTest.aRestingOrderKeepsItsTickSizeAtAGatewayWhoseCacheIsBehind`.
