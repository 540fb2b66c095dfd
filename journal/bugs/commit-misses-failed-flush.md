# The gateway released a commit whose flush had failed on another thread

- **Found by:** a model, by reading Berkeley DB JE 18.3.12.
- **Symptom:** On real processes, the gateway released the commit that the failed `fdatasync` covered, in 5 of 5 runs. A preloaded library returned that one error, and JE's background flush ran every 1 ms.
- **Cause:** JE's threads flush one descriptor, for which Linux reports a failed write once. The thread that gets the error releases its lock before it invalidates the environment, and the commit's own flush succeeds in between.
- **Fix:** The log files have `O_DSYNC`, so the write itself fails. JE keeps that data, and the commit either fails or writes it again.
- **Cost:** Each commit has a synchronous write before its `fdatasync`. On an overloaded machine, an order's median time to its report was 8.0-10.2 ms instead of 6.9-7.9 ms, in four series of 1,500 each.
- **Test:** `StoreDurabilityTest.aCommitFailsIfAnotherThreadHasConsumedTheErrorOfItsFlush`, with a fake disk, which failed before the fix.
- **Reproduction:** In 15 of 15 runs in which the background thread's write failed, the commit was written again.
