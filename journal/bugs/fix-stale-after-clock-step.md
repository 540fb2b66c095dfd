# After a firm's clock was stepped back, all its orders were stale

- **Found by:** an independent model tester of the user workflows.
- **Symptom:** Every order was rejected until the next Logon.
- **Cause:** The offset was taken at the Logon, by the gateway's UTC clock, and could only fall.
- **Fix:** Ages are by the monotonic clock. A SendingTime that goes back to the gateway's time raises the offset at once. Any other deviation of 2 s
  causes a TestRequest, whose round trip bounds the offset. Until that answer, an order that may be delayed is still rejected. Accepting whatever is
  fresh by the gateway's clock would execute the delayed orders of a firm whose clock is ahead.
- **Test:** Three cases of `SessionTimingTest`. The two with a step fail with the fix taken out.
- **Reproduction:** It passes.
- **Second fix:** No delay makes a SendingTime go back. After such a step, an order that seems stale waits up to 1 s for the answer to a TestRequest, which
  is read ahead of it. `SessionTimingTest.ordersAfterAStepBackWaitForItsMeasurement` failed before. Another tester found that a step to the true time after 5 s of
  silence needs that measurement too (`aCorrectionAfterALongSilenceIsMeasuredToo`). Cost: a firm that ignores the TestRequest gets `stale` 1 s later.
- **Still open:** A step that is shorter than the firm's silence gives the same messages as a machine that is paused between stamping an order and sending
  it, so no fix is possible. `SessionTimingTest.anOrderAfterAStepThatIsShorterThanTheSilenceIsNotStale` is expected to fail.
