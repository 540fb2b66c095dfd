# With a large finality bound, an order was executed after 12 s

- **Found by:** an independent model tester of the clients.
- **Symptom:** It had waited for paused sequencers.
- **Cause:** Its deadline in the queue was 10 finality bounds, whatever its age.
- **Fix:** The deadline is at most 5 s after its receipt. The up to 5 s before its receipt still add to that.
- **Test:** `RequestSchedulerTest.anOrderThatBecomesStaleInTheQueueFails`. It fails with the fix taken out.
- **Reproduction:** It passes.
