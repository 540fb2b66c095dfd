# Open: with the 0.4.0 library, an order after a stall can escape cancel on disconnect

- **Found by:** a model developer, by reading.
- **Symptom:** A program stalls beyond its timeout, sends an order, and ends without another poll. The order rests. Any poll after it registers the firm again, and so covers it.
- **Cause:** That library does not refuse orders after its timeout, as the present one does.
- **Attempt:** The sequencer did enforce the rule, and that was undone: `c-client-busy-for-ever.md`. A stalled client, and the successor of a crashed one that leaves the session record alone,
  write the same words, so one of them gets the wrong treatment. Refusing the orders for a limited time only moves the gap. The holder of the lane's lock would tell them apart, but has no id outside its process namespace.
- **Second attempt:** `DisconnectMonitor` kept the gate closed after the timeout. On real processes, the 0.4.0 library's three orders after a stall then did not rest, as they do without it.
  But `recordOfACrashedClientDoesNotBlockOneThatLeavesItAlone` failed: the successor's order was not applied. No rule on the lane's words can pass both tests.
- **Remedy:** Link the program with the present library.
- **Test:** `LaneClientTest.orderOfAStalledClientThatIgnoresItsTimeoutIsCanceled`, expected to fail. It has the stores of `recordOfACrashedClientDoesNotBlockOneThatLeavesItAlone`, and the opposite expectation.

Lane format 3 refuses that library, so the case and its test are gone.
