# The thread that limits real-time threads could not preempt them

- **Found by:** an independent model tester, from reading, and then with an agent that spins on purpose.
- **Symptom:** On a single CPU, a spinning real-time thread still had `SCHED_FIFO` after 1,000 ms, in three of three trials. [Such spins occur](../real-time-replicas.md) inside the JVM,
  and stall a replica for a second. Two CPUs are exposed too, if the voter and the flush thread spin together, or if several replicas share them.
- **Cause:** The limiter had the same priority as the limited threads, and `SCHED_FIFO` preempts only a lower one. It worked only because the kernel moved it to a free CPU.
- **Fix:** The limiter has priority 2, so a replica needs `RLIMIT_RTPRIO` = 2. The same trials now end after 4.6 to 5.6 ms.
- **Wrong guess:** My first test spun in a loop that allocates, and passed before the fix. The thread probably blocked in the JVM, which let the limiter run.
- **Test:** `RealTimePriorityTest.theLimiterHasAHigherPriorityThanTheThreadsThatItLimits` reads both priorities from the kernel, and spins nowhere.
