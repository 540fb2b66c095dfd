# The audit stopped a FIX firm between the two reports of its last order

An upgrade run of the audit failed once with one FIX order that "only the reports have": a buy of 1 at the price 1. That is the audit's own probe, an immediate-or-cancel order.
The exported log had it as expired, 14 ms before the firm closed its connection.

A probe gets two reports, its acceptance and its expiry. The firm took the first as the end of the probe, and was told to stop before it had read the second. It reads a random count of
messages at a time, so this needs a count that ends between the two, in the last cycle. The gateway was right.

The firm now waits for the report with a LeavesQty of 0. No check was changed.
