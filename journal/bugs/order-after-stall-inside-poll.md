# An order after a stall inside `poll` escaped cancel on disconnect

- **Found by:** the audit, and reproduced by a model developer of the checks.
- **Symptom:** With a timeout of 2 s, a program paused for 1.5 s, and its next `onResponse` took 1.5 s. The venue canceled its orders, and its next order rested without a registration.
- **Cause:** The heartbeat followed the responses' callbacks, but was dated by the poll's start. The client saw two short silences, and the venue a long one.
- **Fix:** A due heartbeat precedes the callbacks. The client measures a silence from a clock reading before one heartbeat to one after the next, which also covers a preemption.
- **Cost:** One comparison in `poll`. With a registration, four clock readings in each heartbeat interval.
- **Test:** `LaneClientTest.stallInsideAPollCountsTowardsTheTimeout`, which failed before the fix, and `pollCountsBeforeItsSlowCallback`.
