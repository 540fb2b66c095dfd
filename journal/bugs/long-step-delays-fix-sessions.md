# One firm's step of 100,000 orders delays other FIX sessions (open)

- **Found by:** a [measurement](../fix-reports.md) of release 0.4.0.
- **Symptom:** Other sessions waited up to 51-80 ms, against a target of 50 ms above the usual 5 ms. On 77e8d31 the largest delays were 23-40 ms for a mass cancel, 40-51 ms for a sweep and 35-65 ms for a suspension. No report was lost or wrong, and a FIX report has no promised bound.
- **Cause:** A later order's result depends on the long step, so the sequencer and then a replica apply that step first. The feed of its lane then passes its 6.4 MB before any later step.
- **What a fix needs:** The first two parts follow from the total order, and grow with the step. The third needs a feed and a resume point for each firm. Lanes outside the step, which
  have that separation, still waited 23-55 ms. It was not built.
- **Test:** `LongStepTest` is expected to fail. It counts the third part: all cancels of the long step are read before another firm's result. `gateway/interop/isolation` measures the time.
