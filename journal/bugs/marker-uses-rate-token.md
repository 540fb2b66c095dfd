# The gateway's log marker used a firm's request rate

- **Found by:** an independent model tester of the clients.
- **Symptom:** A firm with a rate of 1 got `rate_limit` for each order.
- **Cause:** The marker was offered under that firm, directly before its order.
- **Fix:** It is offered under the lane's firm whose last request is the oldest, once that firm has nothing queued. If all firms of a lane send at
  their limits, it still takes one token.
- **Test:** None of its own; the tests of old copies show that markers are still logged.
- **Reproduction:** It passes.
