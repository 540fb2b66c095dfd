# A gateway did not start with less than 4 GiB

- **Found by:** an independent model tester.
- **Symptom:** The JVM exited with "SoftMaxHeapSize must be less than or equal to the maximum heap size".
- **Cause:** The options set a soft limit of 2 GiB, and a maximum of half the memory.
- **Fix:** The gateway lowers the soft limit to 2 GiB when it starts, unless the maximum is smaller or the operator has set one.
- **Cost:** None.
- **Test:** `SoftHeapLimitTest`, which starts a JVM with the gateway's options.
